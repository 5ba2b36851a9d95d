# 20.160 A returning or restored node brings back removed cells

Open.

**Found by** a model that reviewed the changed tests. It is the remainder of [20.27](bug-20.27-offer-refills-a-dormant-mailbox.md) and 20.117, whose test had lost this assertion.

**Symptom.** Evicted cells fill a dormant mailbox again. They stay until it refuses a blob and their author releases them, which delays that blob.

**Cause.** Tombstones expire, and a node that returns after that cannot tell these apart:

1. Its cell was removed while it was away.
2. The cell's only other copy was damaged, and the disk with the record of that loss was erased.

**Attempt.** The records of 20.27 decide it while few epochs have passed. Copying them to more replicas only raises that number, and proves nothing to a node from a backup.
Permanent tombstones would decide it, at 20 bytes per replica for every cell that was ever delivered. Deleting the cell loses a sent blob in the second case, so it returns.

**Test.** `test_lost_node_does_not_refill_a_mailbox_after_a_disk_replacement` in `regressions/tests/test_conditional_offers.py`, an expected failure.
