# 20.22 Two `remove` or `drain` commands at once can drain a cluster below its replica count

**Found by** a model that tested the operator's tools.

**Symptom.** Both commands hung, and `status` was healthy with one voter.

**Cause.** Only the operator's process checked the count, against a map that it had fetched earlier.

**Fix.** The leader checks it too, under a lock and after an empty commit. The state machine is unchanged, because voters of 0.2.0 must get the same map from
the same log.

**Cost.** One more commit per drain. `OperatorError::TooFewNodes` became `ChangeError::TooFewNodes`. The race remains while the leader runs 0.2.0.

**Test.** `test_concurrent_drains_leave_enough_nodes` in `regressions/tests/test_planner.py`.
