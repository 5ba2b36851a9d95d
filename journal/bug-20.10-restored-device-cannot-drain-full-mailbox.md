# 20.10 A restored device never syncs if its original's mailbox has over 65,536 cells

Open.

**Found by** a model that tested recorded histories.

**Symptom.** With default settings and a full mailbox, no `blob`, `synced` or `sent` followed `restored` in 90 s.

**Cause**, read from the source. A copy reads without acking, and a node ends a subscription at 65,536 unacked cells (`subscriptions/subscription.rs`). A mailbox may hold twice the quota.

**Attempt.** None yet.

**Test.** `test_restored_device_drains_a_mailbox_of_over_65536_cells` in `regressions/tests/test_short_syncs.py`, an expected failure.
