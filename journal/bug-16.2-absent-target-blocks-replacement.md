# 16.2 A dead node's shards never move if their planned target is absent

Open.

**Found by** a model that tested the control plane.

**Symptom.** 32 shards kept two replicas while three added nodes had not started.

**Cause**, read from the source. A node that no running neighbor reports stays a target, and no other is tried (`planner/schedule.rs`).

**Attempt.** None yet.

**Test.** `test_dead_node_is_replaced_while_added_nodes_are_absent` in `regressions/tests/test_planner.py`, an expected failure.
