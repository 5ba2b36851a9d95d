# 20.233 Damage to every replica of a cell causes no loss notice

**Found by** a model that tested the relay. It is a gap in the fix of 20.51, and needs two damaged disks.

**Symptom.** One node of three is stopped while a blob becomes `sent`. The run with it is then zeroed on both others. All start, the cluster is healthy, and the recipient's `recv`
succeeds with neither the blob nor a loss report.

**Cause.** Once a node has pulled a lost range from every peer, `Recoveries::handle_tick` records a possible loss in its own store and forgets the range.
Only a join proposes `RecordLosses`, and the device's token is intact in an older run.

**Fix.** After its pulls, a source sends each other source a quorum read of the ranges that it has not provably restored. A majority of intact sources intersects every write
quorum, so nothing is lost. If too many answer `Damaged` or are joining, the node proposes `RecordDamage`, and stays incomplete until the shard has a higher loss number.
A rejection or a timeout decides nothing. The first damaged node to finish has seen the others as damaged, so no order hides the loss.

The check is a comparison with an impossible cell count, which 0.2.0 answers like any quorum read. A new query would have blocked the repair of one node during the rolling upgrade.

**Cost.** One more pull per source. The affected mailboxes wait for the control group. Devices of the shard recover needlessly if a majority's damage overlaps but every write
survives, or if one node has such damage while another is joining. Nodes of 0.2.0 cannot decode the change, as in 20.51, and a damaged one forgets its range without a check.

**Test.** `test_device_is_not_falsely_synced_after_damage_to_both_copies` in `regressions/tests/test_undetected_data_loss.py`. In `sorrel-simulator/tests/relay_simulation/damage.rs`,
`damage_to_every_copy_blocks_reads_until_one_loss_is_recorded` and the four tests after it. The oracle requires a notice for a destroyed cell, and rejects a loss beside an intact majority.
Random schedules do not destroy every copy.
