# 16.9 A stop of seconds counts as a death if one peer has not heard the node for long

**Found by** a model that tested the control plane.

**Symptom.** Shards left a node after 10 s, with `--replace-after 60s`.

**Cause.** One node's silence had to reach the timeout, and that of the others could have any length.

**Fix.** The shortest silence counts, among the nodes that heard the node steadily before. A restarted node or a new neighbor does not know when the silence
began, so it only has to agree.

**Cost.** Nodes of 0.2.0 count as restarted ones.

**Test.** `test_short_stop_does_not_count_as_a_death` in `regressions/tests/test_planner.py`, and
`counts_a_node_as_dead_only_after_the_shortest_measured_silence` in `crates/sorrel-control/tests/planner_faults.rs`.
