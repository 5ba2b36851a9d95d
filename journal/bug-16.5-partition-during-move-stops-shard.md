# 16.5 A partition during a move can stop that shard on both sides

Open.

**Found by** a model that tested the control plane.

**Symptom.** 5 to 8 of 16 groups could not send until the partition ended.

**Cause**, read from the source. `FinishCopy` leaves two voters that must both vote, and a move is cancelled only if its target is silent (`map/change.rs`).

**Attempt.** None yet.

**Test.** `test_partition_during_a_move_leaves_each_shard_a_side` in `regressions/tests/test_planner.py`, an expected failure.
