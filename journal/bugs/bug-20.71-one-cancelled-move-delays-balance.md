# 20.71 One cancelled move keeps a cluster from settling for ten minutes

**Found by** the model that integrated the fixes, through `shards_leave_a_node_that_is_fuller_than_the_others`, which failed in 9 of 160 runs.

**Symptom.** After a full node had given up shards, `status` showed planned moves that did not start.

**Cause.** The planner moved some shards back ([16.6](bug-16.6-idle-cluster-does-not-settle.md), fixed since), the node briefly passed its watermark and cancelled one, and the
leader then gave it no shard for 600 s.

**Fix.** The delay starts at 15 s, and doubles with each repetition up to 600 s.

**Cost.** A node that stays unable to take a shard gets six more attempts in the first 16 minutes, if its status does not show it as full.

**Test.** `doubles_the_delay_of_a_node_that_keeps_cancelling` in `sorrel-control`, and the test above.
