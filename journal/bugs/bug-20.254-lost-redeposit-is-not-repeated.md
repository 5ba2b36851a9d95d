# 20.254 The last holder does not repeat a redeposit that the relay has lost

**Found by** a model that tested recorded histories.

**Symptom.** All nodes were erased after a redeposit. The last holder stayed online for 10 times `release_after`, and its forced removal lost 5 of 5 sent blobs.

**Cause.** Relay data loss rewound only the outbox. A redeposit stayed confirmed, and the copies that a release had spared still counted as stored.

**Fix.** A lost checkpoint, a new loss notice and a probe that misses cells each rewind the redeposits and forget the spared copies. A probe does so once per redeposit,
for the reason of [20.86](bug-20.86-probes-repeat-backlog-of-draining-device.md).

**Cost.** After a loss in any shard, each last holder probes or uploads its redeposits again. One that is intact in a sealed mailbox is then stored twice.
A second loss of one redeposit is not repaired if only probes reveal both ([20.323](bug-20.323-second-unnoticed-loss-of-a-redeposit.md)).
This fix caused [20.321](bug-20.321-blobs-are-uploaded-twice-after-data-loss.md).

**Since then.** [Inspections](../decisions/redeposits-by-inspection.md) have replaced the single repetition, and no intact copy is stored twice.

**Test.** `redeposits::repeats_a_redeposit_after_*`, `deposits_spared_copies_that_the_relay_has_lost`, and `test_last_holder_repeats_a_redeposit_after_relay_data_loss`.
