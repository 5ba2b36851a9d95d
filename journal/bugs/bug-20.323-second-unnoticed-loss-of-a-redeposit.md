# 20.323 A second loss of a redeposit is not repaired if only probes reveal both

**Found by** the model that fixed [20.254](bug-20.254-lost-redeposit-is-not-repeated.md), from the source. The device simulator reproduced it.

**Symptom.** The relay lost a redeposit twice, without a loss notice or a lost checkpoint. The last holder repeated it only the first time. The owner then depends on that holder, and gets a loss report after its forced removal.

**Cause.** A probe rewinds a redeposit once, because it cannot tell a lost cell from one that a draining owner has acked.

**Fix.** Each probe [inspects a sample](../decisions/redeposits-by-inspection.md) of the redeposit, also in sealed mailboxes. If a copy is missing and the current mailbox has no token, the redeposit starts over.
With a token it does so at intervals that double from 4 `R`. So every loss that a sample finds is repaired, and an owner that drains in short syncs still finishes ([20.86](bug-20.86-probes-repeat-backlog-of-draining-device.md)).
The outbox had the same limit, and now has none without a token.

This file used to say that a fix needs a status from a device that is not drained yet. It does not.

**Cost.** One singleton replaces another. An owner that needs over 4 `R` for a redeposit can get it a third time.

**Test.** `redeposits::repeats_a_redeposit_after_a_second_loss_that_only_a_probe_reveals` and `inspections::repeats_*`.
