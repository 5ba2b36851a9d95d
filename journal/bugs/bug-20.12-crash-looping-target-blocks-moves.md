# 20.12 A node that keeps crashing blocks the replacement of another

**Found by** a model that tested the operator's tools.

**Symptom.** 0 of 38 shards moved in 60 s.

**Cause.** As the emptiest node it was the target of every move, it missed the surveys, and no other target was tried.

**Fix.** That of [16.2](bug-16.2-absent-target-blocks-replacement.md). A move that starts while it answers is cancelled as in
[20.13](bug-20.13-stalled-target-blocks-moves.md).

**Cost.** None.

**Test.** `test_crash_looping_node_does_not_block_the_replacement_of_another` in `regressions/tests/test_planner.py`, and
`restores_redundancy_whenever_possible_and_then_stops_moving` in `crates/sorrel-control/tests/planner_faults.rs`.
