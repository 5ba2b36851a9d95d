# 16.9 A stop of seconds counts as a death if one peer has not heard the node for long

Open.

**Found by** a model that tested the control plane.

**Symptom.** Shards left a node after 10 s, with `--replace-after 60s`.

**Cause**, read from the source. One node's silence must reach the timeout, and that of the others may have any length (`planner/schedule.rs`).

**Attempt.** None yet.

**Test.** `test_short_stop_does_not_count_as_a_death` in `regressions/tests/test_planner.py`, an expected failure.
