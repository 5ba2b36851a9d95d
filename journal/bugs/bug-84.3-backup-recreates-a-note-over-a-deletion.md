# 84.3 A backup recreates a note that its original had sent over a deletion

**Found by** a model that ran random schedules of the notes app. Another reduced it, as 93.1.

**Symptom.** A backup had a new, unsent file. Its original sent it after a peer had created and deleted that path. A peer deleted it again, and the restored backup brought it back.

**Cause.** A backup recognizes its original's change by its ID, and tried only the one whose sole parent is the nonce. This one also had the deletion as a parent.

**Fix.** If the file equals a known version, it also tries each known change of that path as the other parent.

**Cost.** For such a file, one hash per known change of its path.

**Open,** and without a test: with two concurrent deletions as parents, the file still returns. A model has shown that on real processes. Sending only the nonce as the parent of an unknown path would cover any number, and is left to try.

**Test.** `test_backup_recreates_no_note_that_its_original_sent_over_a_deletion`.
