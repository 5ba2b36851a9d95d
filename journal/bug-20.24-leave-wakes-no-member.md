# 20.24 `leave` wakes no offline member

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** No push came in 40 s.

**Cause**, read from the source. Only a member of the new epoch records a roster change as a cause (`components/wake_ups.rs`).

**Attempt.** None yet.

**Test.** `test_leave_wakes_the_offline_members` in `regressions/tests/test_wake_ups_and_credits.py`, an expected failure.
