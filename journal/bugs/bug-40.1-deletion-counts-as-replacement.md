# 40.1 The deletion of a blob that waits as replaced counts as a replacement

**Found by** a model that read the deletion queue.

**Symptom.** An app deletes a blob that its snapshot has named. The `Deletion` has `is_replacement`, so apps keep the content, and a restore may drop that deletion.

**Cause.** The queue ignored a second request for a record.

**Fix.** The deletion is queued again, and the first entry is skipped.

**Test.** `deletions::deletion_supersedes_a_waiting_replacement_of_its_blob`.
