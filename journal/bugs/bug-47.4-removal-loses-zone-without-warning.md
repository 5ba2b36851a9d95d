# 47.4 A removal from a half-full cluster loses zone redundancy without a warning

**Found by** a model that tested the operator's tools.

**Symptom.** Six nodes in three zones were 50% full. After `remove` of one, or its automatic replacement, another zone had the majority of many shards. No command said so.

**Cause.** The zone's other node has room for only half of the replicas, so the rest must go to other zones. The warning counted nodes per zone, and never looked at the placement.

**Fix.** `drain`, `remove` and `status` warn with the number of shards that the plan leaves so. `drain` does that before the moves end, so it can be cancelled.
Once the zone has room again, `status` is unhealthy until the planner has [repaired them](bug-32.11-growth-puts-majorities-into-one-zone.md). No metric has that number.

**Test.** `test_half_full_cluster_warns_of_lost_zone_redundancy` in `regressions/tests/test_pod_zones.py`.
