# 20.160 A returning or restored node brings back removed cells

Open in part: see the remainder.

**Found by** a model that reviewed the changed tests. It is the remainder of [20.27](bug-20.27-offer-refills-a-dormant-mailbox.md) and 20.117, whose test had lost this assertion.

**Symptom.** Evicted cells fill a dormant mailbox again. They stay until it refuses a blob and their author releases them, which delays that blob.

**Cause.** Tombstones expire, and a node that returns after that cannot tell these apart:

1. Its cell was removed while it was away.
2. The cell's only other copy was damaged, and the disk with the record of that loss was erased.

**Fix for a replaced node.** Since [20.233](bug-20.233-damage-to-all-copies-is-not-reported.md) the map numbers every possible loss of a shard, and no erased disk takes that number along. So the offer is conditional while the shard's loss number is unchanged,
instead of for two to four epochs. In the second case the number has risen, and the replicas pull the cell.

**Remainder.** Removed cells still return after any loss number, a new control group or a restart during the offer, and with a replica that is restored from a backup. That one could delete its copy and import the shard again.
But it would then copy terabytes instead of a difference, and a second fault meanwhile would lose what its old copy had. Permanent tombstones would decide it, at 20 bytes per replica for every cell that was ever delivered.

A restored replica could also remove the cells that no other replica has, while the loss number is unchanged. But it receives new writes while it joins, often before the others do, and the store keeps no arrival order that tells those from the old ones.
A wrong tombstone would spread, and lose a confirmed cell, whereas this bug only delays a blob. So that was not built. The remainder is not undecidable: it loses nothing, and gives no wrong answer.

**Test.** `test_lost_node_does_not_refill_a_mailbox_after_a_disk_replacement` in `regressions/tests/test_conditional_offers.py`, and the simulator's two `lost_node_that_returns_after_disk_replacements_*`, of which one requires the last copy.
`test_restored_node_does_not_refill_a_mailbox` is the expected failure.
