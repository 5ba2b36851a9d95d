# 20.21 While one link of the control leader is down, a dead node is not replaced

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** 16 of 16 shards had two replicas after 90 s.

**Cause**, read from the source. `is_outage` counts every holder that the leader's own survey misses (`planner/schedule.rs`).

**Attempt.** None yet.

**Test.** `test_dead_node_is_replaced_while_a_link_of_the_leader_is_down` in `regressions/tests/test_planner.py`, an expected failure.
