# 13.5 A restricted device waits for a dead member for good

Open.

**Found by** a model that tested recorded histories.

**Symptom.** It got neither a loss report nor the later blobs.

**Cause**, read from the source. Only a forced removal ends the wait, and it may not make one (`roster/entry.rs`).

**Attempt.** None yet.

**Test.** `test_restricted_device_can_accept_the_loss_of_dead_members` in `regressions/tests/test_stalled_delivery.py`, an expected failure.
