# 16.8 A node that cannot dial the control leader never rejoins

Open.

**Found by** a model that tested the control plane.

**Symptom.** An erased node voted in no shard after 100 s.

**Cause**, read from the source. A follower refuses proposals instead of forwarding them (`service.rs`).

**Attempt.** None yet.

**Test.** `test_node_that_cannot_reach_the_leader_rejoins` in `regressions/tests/test_planner.py`, an expected failure.
