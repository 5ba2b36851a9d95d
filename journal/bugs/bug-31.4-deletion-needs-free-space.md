# 31.4 A deletion above the free space stops all syncs

**Found by** two models that tested small disks.

**Symptom.** A member deletes 48 MiB, and a phone with 24 MiB free fails each sync. Retained blobs that fill a disk cannot be deleted, by that device or by a member.

**Cause.** One transaction overwrote all listed blobs through the write-ahead log. Only `prune` used the reserve, and the pass after a full disk read only statuses.

**Fix.** A commit deletes up to 1 MiB, and the rest follows in steps of 2 MiB before it returns. Those steps, a deletion's call and that pass [may use the reserve](../decisions/deletions-on-full-storage.md). The pass also takes deletions.

**Cost.** Two fsyncs per 2 MiB on a nearly full disk, and otherwise one. After a crash between the steps, the bytes stay until the next open.

**Test.** `test_deletions_on_full_storage.py` and `portions::device_that_retained_blobs_have_filled_gets_their_deletion`.
