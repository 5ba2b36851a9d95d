# 16.4 A slow drain delays a dead node's replacement

**Found by** a model that tested the control plane.

**Symptom.** 0 of 6 shards had moved after 101 s.

**Cause.** Repair had priority only for free capacity, and a moving shard accepts no second move.

**Fix.** A repair cancels the copies that hold its shard, its target or the cluster's limit, unless they are repairs too.

**Cost.** The cancelled copies start again from the beginning.

**Test.** `test_slow_drain_does_not_delay_the_replacement_of_a_dead_node` in `regressions/tests/test_planner.py`, and
`replaces_a_dead_node_during_a_drain_that_uses_all_capacity` in `crates/sorrel-control/tests/planner_faults.rs`.
