# 20.66 Four nodes, of which one is drained, need all three others after a full stop

Open.

**Found by** a model that tested the fixes of group 8. It is a remainder of 8.2.

**Symptom.** After `drain 3` and a start of all but node 2, no blob became `sent`. `status` named the awaited node, whose start ended the wait.

**Cause**, read from the source. Witnesses are drawn from the neighbors. A node that shares no shard with the drained one, and is not next to it in the ring, has two and needs both.

**Attempt.** None yet.

**Test.** `test_four_nodes_with_a_drained_one_restart_without_one_witness` in `regressions/tests/test_restarts.py`, expected to fail.
