# 33.6 After relay data loss, a leave is undone, and a founder's backup is a group of one

Open.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** The relay loses a leave that no member has read, and a member changes the roster. The leaver says that it is removed, while the members list it and wait for it. And a founder's backup from before its first sync gets `sent`, although no member gets the blob.

**Cause.** The leaver stops when it finds another entry in its slot. The backup has no token that it could miss.

**Attempt.** None was built. The leaver could follow that entry and leave again. The backup could await its original on a relay with a loss notice.

**Test.** `test_completed_leave_is_not_undone` and `test_sent_blob_of_a_founder_backup_reaches_the_members`, expected failures.
