# 16.3 A raised `max_moves_per_node` stops all moves

**Found by** a model that tested the operator's tools.

**Symptom.** 0 of 12 replicas of a dead node moved.

**Cause.** A node counted as full unless it had room for twice that many mean shards.

**Fix.** The plan reserves the real size of each shard that it assigns, whatever the limit.

**Cost.** None.

**Test.** `test_raised_move_limit_does_not_stop_moves` in `regressions/tests/test_planner.py`, and `restores_redundancy_whenever_possible_and_then_stops_moving`
in `crates/sorrel-control/tests/planner_faults.rs`.
