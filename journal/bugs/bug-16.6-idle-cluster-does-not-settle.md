# 16.6 An idle cluster keeps moving shards, or `status --wait` never returns

**Found by** a model that tested the store and replication.

**Symptom.** A cluster at 71% moved shards back and forth. Another was healthy with planned moves that never started.

**Cause.** The planner assumed that all shards have one size, so a move could overfill its target, which then gave a shard back. `status` planned as if no node
were full.

**Fix.** Nodes report the cells of each shard. No optional move fills its target beyond 70%, counting no space that other moves have yet to free. `status`
computes the leader's plan.

**Cost.** One appended control request, `GetDetailedReport`. A node of 0.2.0 closes the link, is asked again with `GetReport`, and its shards count as of equal
size. A node above 75% stays there if no shard of it fits on another.

**Test.** `test_status_wait_returns_on_an_idle_healthy_cluster` in `regressions/tests/test_planner.py`, and
`restores_redundancy_whenever_possible_and_then_stops_moving` in `crates/sorrel-control/tests/planner_faults.rs`.
