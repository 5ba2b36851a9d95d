# 20.24 `leave` wakes no offline member

**Found by** a model that tested the operator's tools.

**Symptom.** No push came in 40 s.

**Cause.** Only a member of the new epoch records a roster change as a cause (`components/wake_ups.rs`).

**Fix.** A device whose own entry has removed it requests a wake-up for each member whose ticket it has.

**Cost.** One request per member.

**Test.** `device_that_leaves_wakes_the_members` in `sorrel-simulator`, and `test_leave_wakes_the_offline_members` in `regressions/tests`.
