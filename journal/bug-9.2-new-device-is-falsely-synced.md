# 9.2 A device that joins after relay data loss is falsely `synced`, and may remove the last holder

Open.

**Found by** a model that tested devices and their upgrade.

**Symptom.** A member that was itself `waiting` added a desktop, which became `synced` without 5 sent blobs and removed their only holder without `--force`.

**Cause**, read from the source. The inventory reports `has_heads` instead of `knows_heads` (`components/statuses.rs`).

**Attempt.** None yet.

**Test.** `test_device_that_joins_afterwards_is_not_falsely_synced` in `regressions/tests/test_relay_data_loss.py`, an expected failure.
