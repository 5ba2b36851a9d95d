# 72.1 A database below 16 MiB neither opens nor prunes on a full disk

**Found by** a model that checked a recorded load with full disks.

**Symptom.** With 8 MB of delivered blobs and no free block, every command failed with `storage is full`.

**Cause.** Only a database of 16 MiB or more had a reserve.

**Fix.** From 2 MiB on, it has one of 2 MiB, if its disk has had 64 MiB free.

**Cost.** That space. The fix of [79.1](bug-79.1-database-without-a-reserve-does-not-open.md) has since changed these sizes.

**Test.** `test_small_database_prunes_after_another_program_has_filled_the_disk`.
