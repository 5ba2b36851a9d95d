# 8.5 A node that is rolled back by milliseconds votes

Open.

**Found by** a model that checked recorded histories on real processes. The bug is narrowed, and remains open.

**Symptom.** Nodes A and B confirm a blob that C misses. B returns to a snapshot from just before, and A is cut off. A receiver is `synced` without the blob.

**Cause.** Peers learned B's position only from heartbeats, every 300 ms. A process also ignored a peer that remembered a later position of the same process, as after a restore of its memory.

**Attempt.** Before a vote leaves, the replica sends its position to the shard's other replicas, and to all neighbors while one of those is not live. Any of them that keeps running
exposes the rollback, and so does one that stops after its next heartbeat. A process that hears of a position beyond its own rejoins.

What remains has no fix that keeps a majority available. B and C cannot tell these apart:

1. The links to C fail. A and B confirm a write. A dies, B restarts from a snapshot without the write, and the links return.
2. The links to C fail. A dies before any write, B restarts on its intact disk, and the links return.

| Option | What the second execution then costs |
|---|---|
| The vote waits until C has recorded the position | No write while one replica is down. Writing without C after a timeout restores the first execution. |
| A restarted node counts in no read until it has pulled from both others (3 of 4 with 5 replicas) | While any node is down, each restart of another stops their common shards until an operator declares it lost. No full restart tolerates a missing node. |
| The same for a restore of memory | The process cannot tell that from a pause, so every read would need all replicas. |

The second execution is ordinary, and the first needs a restored snapshot, a second lost node and a partition together. So the node votes.

**Cost.** One message of about 25 bytes per commit to each peer that shares a written shard. It has no answer and no fsync of its own, except on a node of 0.2.0 during the upgrade.

**Test.** `replica_that_missed_a_write_exposes_a_rollback_past_its_vote`, `other_witnesses_expose_a_rollback_past_a_vote_while_a_replica_is_cut_off` and `process_that_is_behind_its_own_reports_rejoins` in `sorrel-relay`.
`short_rollback_is_exposed_although_the_third_replica_was_just_cut_off` is expected to fail.
