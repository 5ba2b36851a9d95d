# 17.6 `Restored` reaches only the process that detects the restore

**Found by** a model that tested devices and their upgrade.

**Symptom.** The app never got the event if its extension had synced first.

**Cause.** The event is derived from the state at open, and is not stored (`device/events.rs`).

**Fix.** The commit that detects a restore stores it. Each new subscriber gets it, until one of a client without the low-memory limit has.

**Cost.** One more singleton in version 3 of the entries.

**Test.** `test_app_learns_of_a_restore_that_its_extension_detected` in `regressions/tests`.
