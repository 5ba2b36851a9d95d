# 16.1 A dead node's shards fill the other node of its zone

Open.

**Found by** a model that tested the control plane.

**Symptom.** One dead node of six made a half-empty cluster refuse sends.

**Cause**, read from the source. `evacuate_nodes` and `spread_zones` ignore `ShardLimit`, and no overfull node gives a shard to a zone that has a replica (`planner/assignment.rs`).

**Attempt.** None yet.

**Test.** `test_dead_node_does_not_fill_its_zone_peer` in `regressions/tests/test_planner.py`, an expected failure.
