# 20.142 `leave` fails although the device has left

**Found by** a model that tested recorded histories.

**Symptom.** `leave --timeout=4s` on a waiting device failed with "no change is pending" in 6 of 24 trials, after the device had left.

**Cause.** The relay confirmed the change between the timeout and the disconnection, and the command had no case for that. `add` and `remove` share the code.

**Fix.** The command succeeds if the change is complete once it has disconnected.

**Cost.** One more read of the status.

**Test.** `test_leave_that_completes_at_its_timeout_succeeds` in `regressions/tests/test_roster_timeouts.py`.
