# 20.323 A second loss of a redeposit is not repaired if only probes reveal both

Open.

**Found by** the model that fixed [20.254](bug-20.254-lost-redeposit-is-not-repeated.md), from the source. The device simulator reproduced it.

**Symptom.** The relay lost a redeposit twice, without a loss notice or a lost checkpoint. The last holder repeated it only the first time. The owner then depends on that holder, and gets a loss report after its forced removal.

**Cause.** A probe rewinds a redeposit once, because it cannot tell a lost cell from one that a draining owner has acked.

**Attempt.** None was built. Without that limit, an owner that drains in short syncs would never finish, as in [20.86](bug-20.86-probes-repeat-backlog-of-draining-device.md).
A fix needs a status from a device that is not drained yet, and so a protocol change.

**Test.** `redeposits::repeats_a_redeposit_after_a_second_loss_that_only_a_probe_reveals`, an expected failure.
