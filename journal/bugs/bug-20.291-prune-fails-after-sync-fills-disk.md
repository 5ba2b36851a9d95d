# 20.291 `prune` always fails once the device's own sync has filled the disk

**Found by** a model that tested recorded histories.

**Symptom.** With blobs of 16 MiB, or batches of 4 MiB blobs, `prune` used up the reserve, and failed on every repetition.

**Cause.** A gap in 20.126. The log held up to 48 MiB whose checkpoint did not fit, and `prune` appended to it.

**Fix.** With less than 40 MiB free beyond the log, each commit truncates a log of over 2 MiB. `prune` runs the pending checkpoint as soon as it has released the reserve.

**Cost.** One `stat` per commit, one `statvfs` with a larger log, and more checkpoints on a nearly full disk.

**Test.** `test_prune_succeeds_after_a_sync_has_filled_the_disk`.
