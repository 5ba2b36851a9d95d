# 49.7 A backlog of small blobs stalls, or fills the disk

**Found by** a model that tried to break the fix of [31.3](bug-31.3-backlog-exceeds-free-space.md). Release 0.4.0 fails too.

**Symptom.** With 40 MiB free, 6,300 of 30,000 blobs of 600 bytes arrived. 12,000 left a database of 20 MiB, a log of 19 MiB and no free byte.

**Cause.** The cell that closes a gap applies all orphans behind it in one transaction, which rewrites each of them. A portion left no room for that in the log.

**Fix.** A device counts 2,200 bytes of log for each orphan and each record of a portion, unless its limit is `max_database_bytes` on a disk with room.

**Rejected.** Applying a bounded number of orphans per commit would break the rule that a record is applied once its parent is, on which gaps and statuses rely.

**Cost.** Portions of small blobs have half the size, so their backlog is downloaded more often.

**Test.** `test_backlog_above_40_mib_of_free_space`, with blobs of 600 bytes.
