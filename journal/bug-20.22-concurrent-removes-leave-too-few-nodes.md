# 20.22 Two `remove` or `drain` commands at once can drain a cluster below its replica count

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** Both commands hung, and `status` was healthy with one voter.

**Cause**, read from the source. Only the operator's process checks the count, against a map that it fetched earlier (`operator.rs`).

**Attempt.** None yet.

**Test.** `test_concurrent_drains_leave_enough_nodes` in `regressions/tests/test_planner.py`, an expected failure.
