# 21.61 A sole holder does not repair a dormant member's mailbox after a reported loss

**Found by** the simulator's `last-holder` profile, in 2 of its first 300 seeds with relay data loss.

**Symptom.** A shard lost a dormant member's cells and kept its token. The author stayed online for 150 days, and its destruction then lost `sent` blobs.

**Cause.** A device whose own mailbox is intact repeated only its redeposits after a loss notice. Copies that no member had acknowledged were left to probes. Those look at two cells of the current
mailbox, and repeat the uploads once. One seed had a second loss. In the other, an upload resumed after cells that were lost.

**Fix.** The notice starts a [redeposit](../decisions/redeposits-by-inspection.md) of those records, and of the one whose upload is under way. It inspects the newest 16, which a lagging replica misses first, and
leaves the others to its samples. A notice does not say whether the owner's shard is affected, so a full inspection would cost the relay one lookup for nearly every cell that it stores.

A later seed showed the same mistake in a recovery, which reset the stored progress of an upload but not the running one. A rewind now restarts that too, in the process that has noticed the loss.

**Cost.** One small inspection per notice and lagging member, and a sample with each later probe. The loss of a few older copies among thousands can go unnoticed until their owner asks for them.

**Test.** `inspections::repairs_the_copies_of_a_pair_after_each_reported_loss` and `restarts_the_upload_that_was_under_way_when_the_relay_lost_its_data`.
