# 52.2 Once a node's own cells have used up a disk quota, it refuses writes for good

**Found by** a model that tested the fix of [32.9](bug-32.9-nodes-stall-at-a-disk-quota.md).

**Symptom.** A btrfs quota of 140 MiB, and `capacity = "120MiB"`. Senders filled it, and the recipients drained everything. The nodes then had no cells, 35 to 207 MB of log, and refused every send. Nothing was lost.

**Cause.** Until its first `EDQUOT` the store sees the free space of the volume, so it keeps none for its next flush. That flush then exceeds the reserve and waits, as in the remainder of
[20.232](bug-20.232-failed-flush-releases-reserve.md). It does not shrink when its cells are removed, and the log is trimmed only after it.

**Fix** (`extend_blocked_checkpoint`). While a flush lacks space, its checkpoint moves to the current log position, and its memtables absorb the later changes. So it shrinks with each removal, until it fits the reserve.
The log's epoch then begins before the manifest's position, and a replay skips the records that the runs cover.

| Other option | Obstacle |
|---|---|
| Treat `capacity` as a limit of the disk | It counts only cells, so every existing setting would change its meaning. A second key is a new feature. |
| Learn the limit at the first `EDQUOT` | That prevents only the second time. |
| Begin a new epoch at that position | Both log files are needed until the manifest is durable. |

**Cost.** None while flushes fit. The store's version stays 3, although release 0.4.0 would take such a manifest for a gap in the log, and rejoin. It exists only until the next checkpoint.
The removals must still fit into the log, which is the remainder of 20.232.

**Test.** `test_sends_resume_after_the_cells_that_filled_a_quota_are_delivered` in `regressions/tests/test_disk_quota.py`. In `sorrel-store`, `flush_that_waits_for_space_omits_the_cells_that_are_removed_meanwhile` and
`extended_checkpoint_survives_power_loss_after_each_operation`.
