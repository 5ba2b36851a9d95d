# 7.4 A node whose fsync hangs is healthy

**Found by** a model that tried other systems' field reports.

**Symptom.** `status` and `/health` were healthy after 60 s without an fsync, and the next step of a rolling restart stopped all sends.

**Cause.** Both came from the map and from summaries of applied state. Neither looked at the durable position.

**Fix.** `sorrel-node/src/disk_monitor.rs` times each commit, and on an idle node an fsync of its own. After 5 s in which none has completed within
the 2 s of a write, the node reports no voting, serving or caught-up shard, logs an error, and counts as unable to write. The probe uses a file
without a name instead of the log, so that an idle node still writes no checkpoints.

**Cost.** One fsync of one block every 5 s on an idle node. The node keeps its subscriptions; that is bug 14.2.

**Test.** The unit tests of `disk_monitor.rs`, and `test_node_with_hung_fsync_is_unhealthy` on real processes.
