# 8.5 A node that is rolled back by milliseconds votes

**Found by** a model that checked recorded histories on real processes.

**Symptom.** Nodes A and B confirm a blob that C misses. B returns to a snapshot from just before, and A is cut off. A receiver is `synced` without the blob.

**Cause.** Peers learned B's position only from heartbeats, every 300 ms. A process also ignored a peer that remembered a later position of the same process, as after a restore of its memory.

**Failed attempt.** Before a vote leaves, the replica sends its position to the shard's other replicas, and to all neighbors while one of those is not live. Any of them that keeps running
exposes the rollback, and so does one that stops after its next heartbeat. A process that hears of a position beyond its own rejoins.

What remains has no fix that keeps a majority available. B and C cannot tell these apart:

1. The links to C fail. A and B confirm a write. A dies, B restarts from a snapshot without the write, and the links return.
2. The links to C fail. A dies before any write, B restarts on its intact disk, and the links return.

| Option | What the second execution then costs |
|---|---|
| The vote waits until C has recorded the position | No write while one replica is down. Writing without C after a timeout restores the first execution. |
| A restarted node counts in no read until it has pulled from both others (3 of 4 with 5 replicas) | While any node is down, each restart of another stops their common shards until an operator declares it lost. No full restart tolerates a missing node. |
| The same for a restore of memory | The process cannot tell that from a pause, so every read would need all replicas. |

The second execution is ordinary, so 0.3.0 let the node vote. That reasoning overlooked an option: B can record on its own disk that it no longer counts on C.

**Fix.** The [start rule](../decisions/start-rule.md). A vote counts only beside those of the voter's partners, and a node that may have been restored pulls from them before it votes.
B waits for A in both executions, unless its runtime file proves the second. A node that has been down for 4 s, or a clean stop, causes no wait.

**Cost.** Three waits after a power loss. A snapshot with memory remains undetectable, and is in the [fault model](../../docs/fault-model.md#nodes).

**Test.** `short_rollback_hides_nothing_although_the_third_replica_was_just_cut_off` in `sorrel-relay`, which was an expected failure, and `start_rule` in the relay simulator.
