# 32.11 Growth past 48 nodes puts a shard's majority, or all of it, into one zone

**Found by** a model that ran 30 to 240 nodes of 0.4.0 as processes.

**Symptom.** After 30 nodes grew by 10 per zone, and one zone's machines started first, 123 of 256 shards had all replicas in that zone. `status` was healthy. Erasing the zone lost `sent` notes.
A split of a 72% full cluster, unstarted nodes, and growth of one zone did the same to majorities.

**Cause.** The planner took a shard's pod for a constraint, and its zones for a preference within it. Moves into a pod never compared zones, nothing looked outside the pod, and `status` counted only the cluster's zones.

**Fix.** [Zones come first](../decisions/zones-before-pods.md). No move raises a zone's count, unless a dead or drained node leaves no choice. Evacuation and the repair of a majority use any pod.
`status` is unhealthy while the plan ends a majority, so it also shows the maps of 0.4.0, which the planner repairs.

**Cost.** A shard can span pods, which adds links. A full node whose zone is intact no longer gives shards to another zone, so it refuses appends at 80% until that zone grows.

**Tests.** `crates/sorrel-control/tests/planner_zones.rs` checks every move of 312 random histories of up to 1,000 nodes. `regressions/tests/test_pod_zones.py` has the four triggers, and a map of 0.4.0.
`restores_redundancy_whenever_possible_and_then_stops_moving` had required a full node to give a shard to any node with room. It now omits the moves that the rule forbids.
