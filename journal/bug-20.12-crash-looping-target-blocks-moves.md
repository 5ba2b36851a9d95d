# 20.12 A node that keeps crashing blocks the replacement of another

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** 0 of 38 shards moved in 60 s.

**Cause**, read from the source. As the emptiest node it is the target of every move, it misses the surveys, and no other target is tried (`planner/schedule.rs`).

**Attempt.** None yet.

**Test.** `test_crash_looping_node_does_not_block_the_replacement_of_another` in `regressions/tests/test_planner.py`, an expected failure.
