# 49.6 A blob that was deleted before its delivery stops a backlog in portions

**Found by** a model that tried to break the fix of [31.3](bug-31.3-backlog-exceeds-free-space.md).

**Symptom.** The author deleted a draft that preceded 24 MB of blobs. A recipient with 24 MiB free got none of them.

**Cause.** The author releases the deleted copy, and its stub was built only after a drain. So each portion stayed behind a gap.

**Fix.** The end of a pass builds the stubs too.

**Cost.** A copy that is still in the mailbox then loses its custody share, so this device cannot help to release that blob's other copies.

**Test.** `portions::receives_a_backlog_that_follows_a_deleted_blob`.
