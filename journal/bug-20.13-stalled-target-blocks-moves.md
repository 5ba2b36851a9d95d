# 20.13 A move to a node whose disk hangs is never cancelled

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** `remove` of a healthy node had not ended after 150 s.

**Cause**, read from the source. A move has no deadline: it is cancelled only if its target is silent, lost or not active (`planner/schedule.rs`).

**Attempt.** None yet.

**Test.** `test_move_to_a_node_with_a_hung_disk_is_cancelled` in `regressions/tests/test_planner.py`, an expected failure.
