# 52.2 Once a node's own cells have used up a disk quota, it refuses writes for good

Open.

**Found by** a model that tested the fix of [32.9](bug-32.9-nodes-stall-at-a-disk-quota.md).

**Symptom.** A btrfs quota of 140 MiB, and `capacity = "120MiB"`. Senders filled it, and the recipients drained everything. The nodes then had no cells, 35 to 207 MB of log, and refused every send. Nothing was lost.

**Cause.** Until its first `EDQUOT` the store sees the free space of the volume, so it keeps none for its next flush. That flush then exceeds the reserve and waits, as in the remainder of
[20.232](bug-20.232-failed-flush-releases-reserve.md). It does not shrink when its cells are removed, and the log is trimmed only after it.

**Attempt.** None was built. The manual now names the margin that a quota needs.

| Option | Obstacle |
|---|---|
| Treat `capacity` as a limit of the disk | It counts only cells, so every existing setting would change its meaning. A second key is a new feature. |
| Learn the limit at the first `EDQUOT` | That prevents only the second time. |
| Drop removed cells from a waiting flush | The removals are in the next epoch of the log, whose records state their effect on the whole flushed tier. One checkpoint would have to cover both epochs. That would also end the remainder of 20.232. |

**Workaround.** Raise the quota. The nodes then recover without a restart (one run).

**Test.** `test_sends_resume_after_the_cells_that_filled_a_quota_are_delivered` in `regressions/tests/test_disk_quota.py`, an expected failure.
