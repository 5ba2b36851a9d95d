# 20.70 A node that was declared lost under 0.2.0 and returns after the upgrade deletes the last copy of a cell

**Found by** a model that tested the fixes of groups 5 and 6. The fix of 20.27 caused it: a build without that fix passes the test.

**Symptom.** Under 0.2.0, two replicas confirmed 8 blobs while the third was down. One of the two was declared lost and replaced, and one cell on the other was damaged.
After the upgrade, the lost node returned with the intact cell and deleted its shard. The receiver did not get that blob while the sender stayed offline.
If it was the last blob, `recv` reported a complete inbox and no loss. If the current program runs throughout, the replicas pull the cell.

**Cause.** Release 0.2.0 records no possible losses, and `handle_offer` takes a missing record as proof that nothing was lost.
So each replica confirms the conditional offer without a pull.

**Fix.** Only an empty store starts a record. A store without one counts as having a possible loss in every shard.

**Cost.** Where an earlier release has created a store, every offer is pulled, so 20.27 remains there.

**Test.** `test_lost_node_restores_a_cell_that_was_damaged_before_the_upgrade` in `regressions/tests/test_conditional_offers.py`.
