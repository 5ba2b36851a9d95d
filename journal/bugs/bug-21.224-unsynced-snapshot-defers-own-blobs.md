# 21.224 After relay data loss, a snapshot from before the first sync defers blobs that were sent to it

**Found by** a model that tested the changes to devices.

**Symptom.** The original received three blobs, which their author pruned. The relay lost its data, the peers recovered, and the snapshot returned. It kept its ID, and deferred those blobs as history from before its join.

**Cause.** A device compares its peers' statuses with its own history only after it has noticed a loss. This one had never had a token to miss.

**Fix.** An inherited report of relay data loss counts as noticing it. The author's status then proves the restore, and the device continues as a copy, which waits for its original's blobs.

**Cost.** Later devices of such a group probe the fork signal beside a silent peer. A report that 0.3.0 has stored has no cause, and does not count.

**Test.** `snapshot_from_before_the_first_sync_waits_for_the_blobs_of_its_original` in `sorrel-simulator/tests/simulation/wipes.rs`.
