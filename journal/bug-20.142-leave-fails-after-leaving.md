# 20.142 `leave --timeout` can fail although the device has left

Open.

**Found by** a model that tested recorded histories.

**Symptom.** On a `waiting` device, `leave --timeout=4s` exited with 1 and "no change is pending" in 9 of 48 trials.

**Cause.** `describe_outcome` in `device/membership.rs` has no case for a change that completes at the timeout.

**Attempt.** None was completed.

**Test.** None yet.
