# 20.21 While one link of the control leader is down, a dead node is not replaced

**Found by** a model that tested the operator's tools.

**Symptom.** 16 of 16 shards had two replicas after 90 s.

**Cause.** Every holder that the leader's own survey missed counted toward an outage, and toward no shard's quorum.

**Fix.** A node that most of its neighbors hear is working. No move is planned over a link that one of its ends reports as silent.

**Cost.** A node that the leader cannot reach receives no shard.

**Test.** `test_dead_node_is_replaced_while_a_link_of_the_leader_is_down` in `regressions/tests/test_planner.py`, and
`restores_redundancy_whenever_possible_and_then_stops_moving` in `crates/sorrel-control/tests/planner_faults.rs`.
