# 33.6 After relay data loss, a leave is undone, and a founder's backup is a group of one

The leave is fixed. The backup is open.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** The relay loses a leave that no member has read, and a member changes the roster. The leaver says that it is removed, while the members list it and wait for it. And a founder's backup from before its first sync gets `sent`, although no member gets the blob.

**Cause.** The leaver stops when it finds another entry in its slot. The backup has no token that it could miss.

**Fix of the leave.** At each sync, the leaver compares its slot with its entry. It follows another entry in memory to the end of the log, finishes that epoch, and claims the next slot with a `Leave`. It stays removed for its app throughout.
A rollback of its stored roster would have made it a member again in between, which accepts sends. A leaver that never syncs again is a destroyed member, which the others name.

**Cost.** One epoch. Each later sync of that device reads those slots again.

**The backup.** On paper only: it could await its original on a relay with a loss notice. But a cluster whose disks are all erased forms again without one, so the backup sees the same as a directory that was moved before its first sync. That case, which is the test's, first needs such a notice.

**Test.** `test_completed_leave_is_not_undone`, and `sync_of_the_departed_device_repeats_a_leave_whose_slot_a_member_has_taken` in the simulator's tests. `test_sent_blob_of_a_founder_backup_reaches_the_members` is an expected failure.
