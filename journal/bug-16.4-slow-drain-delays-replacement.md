# 16.4 A slow drain delays a dead node's replacement

Open.

**Found by** a model that tested the control plane.

**Symptom.** 0 of 6 shards had moved after 101 s.

**Cause**, read from the source. Repair has priority only for free slots, and no running move is cancelled or unthrottled for it (`planner/schedule.rs`).

**Attempt.** None yet.

**Test.** `test_slow_drain_does_not_delay_the_replacement_of_a_dead_node` in `regressions/tests/test_planner.py`, an expected failure.
