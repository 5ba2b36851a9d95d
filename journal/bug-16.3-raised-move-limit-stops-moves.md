# 16.3 A raised `max_moves_per_node` stops all moves

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** 0 of 12 replicas of a dead node moved.

**Cause**, read from the source. A node counts as full unless it has room for twice that many mean shards (`planner/schedule.rs`).

**Attempt.** None yet.

**Test.** `test_raised_move_limit_does_not_stop_moves` in `regressions/tests/test_planner.py`, an expected failure.
