# 20.64 `recover --lost` has no lasting effect on a running node whose disk hangs, if that node has rejoined since its start

**Found by** a model that tested the fixes of group 8. It is a gap in the fix of 8.6.

**Symptom.** The command succeeded, and the node became a joining replica that could not finish. Its shards did not move. Stopping the process first avoids that.

**Cause.** With `has_drawn_incarnation`, a node draws no new incarnation when the map calls it lost. It proposes its durable one again, which needs no write.

**Fix.** Once a map has had the incarnation, the node treats it like a stored one, and never registers it again.

**Cost.** None.

**Test.** `test_erased_node_joins_once_a_stalled_replica_is_declared_lost` and `test_shards_leave_a_stalled_node_that_is_declared_lost` in `regressions/tests/test_recover.py`.
