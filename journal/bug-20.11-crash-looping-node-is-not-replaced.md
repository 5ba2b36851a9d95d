# 20.11 A node that keeps crashing is never replaced

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** After 34 starts in 70 s, 0 of its 38 shards had moved.

**Cause**, read from the source. Any contact resets its silence, which alone decides its death (`context/peers.rs`, `planner/schedule.rs`).

**Attempt.** None yet.

**Test.** `test_crash_looping_node_is_replaced` in `regressions/tests/test_planner.py`, an expected failure.
