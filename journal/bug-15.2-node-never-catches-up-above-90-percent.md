# 15.2 Above 90%, a restarted or erased node never catches up

Open.

**Found by** a model that tested recovery.

**Symptom.** The documented rolling restart stopped at its first node.

**Cause**, read from the source. Appends are accepted up to 100%, but repair and joins only up to 90% (`sync/pulls.rs`).

**Attempt.** None yet.

**Test.** `test_restarted_node_catches_up_above_90_percent` in `regressions/tests/test_full_disks.py`, an expected failure.
