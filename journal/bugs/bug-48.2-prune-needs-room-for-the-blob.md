# 48.2 `prune` cannot free a blob that is larger than the free space

**Found by** an intermittent failure of `test_backlog_above_40_mib_of_free_space` with blobs of 10 MiB.

**Symptom.** `prune` fails with a full disk, and frees nothing.

**Cause.** SQLite overwrites a deleted value with zeros, which pass through the write-ahead log. The margin has 8 MiB, and a database has no reserve below 16 MiB or if it has grown on a disk with under 40 MiB free.

**Fix.** A value of 1 MiB or more is deleted without the overwrite if neither the disk nor the reserve has room for it.

**Cost.** Its bytes can then remain in the freed blocks, unless the device has a storage key.

**Test.** `test_prune_frees_a_blob_that_is_larger_than_the_free_space`.
