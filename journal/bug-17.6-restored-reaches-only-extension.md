# 17.6 `Restored` reaches only the process that detects the restore

Open.

**Found by** a model that tested devices and their upgrade.

**Symptom.** The app never got the event if its extension had synced first.

**Cause**, read from the source. The event is derived from the state at open, and is not stored (`device/events.rs`).

**Attempt.** None yet.

**Test.** `test_app_learns_of_a_restore_that_its_extension_detected` in `regressions/tests/test_client_limits.py`, an expected failure.
