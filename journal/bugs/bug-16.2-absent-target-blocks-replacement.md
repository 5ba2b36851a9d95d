# 16.2 A dead node's shards never move if their planned target is absent

**Found by** a model that tested the control plane.

**Symptom.** 32 shards kept two replicas while three added nodes had not started.

**Cause.** The plan chose targets from the map alone, and the schedule then refused the moves to those that did not answer.

**Fix.** Only a node that answers the survey, is registered and has a working disk is a target. A replica that must leave goes to another pod if its own has
none.

**Cost.** If added nodes start at different times, a few shards move twice.

**Test.** `test_dead_node_is_replaced_while_added_nodes_are_absent` in `regressions/tests/test_planner.py`, and
`restores_redundancy_whenever_possible_and_then_stops_moving` in `crates/sorrel-control/tests/planner_faults.rs`.
