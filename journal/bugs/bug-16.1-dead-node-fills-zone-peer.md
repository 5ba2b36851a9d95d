# 16.1 A dead node's shards fill the other node of its zone

**Found by** a model that tested the control plane.

**Symptom.** One dead node of six made a half-empty cluster refuse sends.

**Cause.** Evacuation and the spreading over zones ignored the targets' fullness, and no overfull node gave a shard to a zone that had a replica.

**Fix.** Every move needs room at its target, by the shard's real size. Evacuation fills a node to 75% before it uses another zone, and a node above 75% gives
shards to any zone.

**Cost.** A shard can have two replicas in one zone while its third zone is full. It returns there when a node has room below 70%.

**Test.** `test_dead_node_does_not_fill_its_zone_peer` in `regressions/tests/test_planner.py`, and
`shares_a_dead_nodes_shards_between_zones_once_its_zone_is_full` in `crates/sorrel-control/tests/planner_faults.rs`.
