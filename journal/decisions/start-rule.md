# When a restarted node may vote

**Problem.** The witnesses of 0.3.0 failed both ways.

- A node that was restored from a snapshot voted, if no answering node had heard of the writes that it had lost ([8.5](../bugs/bug-8.5-short-rollback-votes.md)).
- With one zone of three down, a restarted node often did not vote. Its witnesses were its neighbors, half of which are in each other zone.
  With 12 nodes, a rolling restart of the two running zones left 1,342 of 3,077 sends confirmed in the next 30 s.

A model that analysed the relay designed the rule and checked it exhaustively. [Replication](../../docs/replication.md#starts) states it.

## Options

| Option | Result |
|---|---|
| Keep reporting log positions | Unsafe in 6 steps of the model, with 3 and 4 nodes. A report can be lost together with the write. |
| After any reboot, pull from all other replicas | Safe without moves, in 228 states. But any reboot beside a dead node waits. And it is unsafe during a move: D joins from B, B is restored to the old epoch, pulls from A and C, and confirms a write with C. D then joins from A. |
| The control group marks dead nodes, as in Ceph | Safe only with a quorum read of more than half of the other voters, so with three nodes it gains nothing. The map on the node's disk, gossip and its own Raft log each gave a counterexample. A returned node stays marked while the group has no majority, each flap sends two maps to all nodes, and after an orderly stop of all the last nodes are never marked. |
| Each write waits for every replica that is not marked | No wait after a power failure, but the slowest disk delays every send. |
| A marker of a clean stop | Unsafe by itself, because a snapshot has it too. |
| Let a waiting node confirm appends | Unsafe. An append reads the seal, so it could confirm a blob that a drained reader never sees. |
| Each node marks its peers on its own disk, and witnesses store only a counter | Chosen. It needs no control group, and a clean stop is the case in which all peers are marked. |

Making the pod's other holders the witnesses (`77341e58`) ended the zone hang by itself: the same run confirmed all sends.
The rest (`04c0c6c0`) closed 8.5.

## What it costs

| Scenario | 0.3.0 | Now |
|---|---|---|
| A zone is down, and another node restarts, reboots or loses power | Some nodes wait | Works |
| An orderly reboot of all, without one zone | Waits | Works |
| A power failure of all, and one node stays down | Works from 4 nodes, unsafely | Waits |
| A power loss, and a partner dies before the node has pulled from it | The same | Waits |
| Three nodes, one down, and another loses power | Works, unsafely | Waits |
| Three nodes, and one dies during another's reboot ([8.8](../bugs/bug-8.8-two-of-three-nodes-wait.md)) | Waits | Waits |

The waits are forced. After a power failure the disks equal those of 8.5, in which B was restored and the missing A has the write. The same holds if
a partner dies at once; for a later death the wait is a simplification. With three nodes, A and B cannot tell these apart:

1. C is down, and B loses power.
2. C is cut off, and B's disk is copied. The partition moves to A, and B and C confirm a write. It moves back, and B is restored.

`disks_are_never_restored` removes all four waits, for an operator who can rule out the second execution. It is off because a wait ends with one command,
and a false `synced` is permanent.

A send needs no further message or fsync. A vote has one more byte, and a commit one write of 41 bytes to tmpfs, which replaces a message to each peer
that shares a written shard. Each returning peer costs a node one increment, which is one fsync at each witness. A join begins after one increment at each
end, which widens the window of [16.5](../bugs/bug-16.5-partition-during-move-stops-shard.md) by an fsync and a round trip. A node that reaches under half
of its pod can neither start, add a partner nor take part in a join. The CPU time per send was not measured.

## Decisions while building

| Question | Choice |
|---|---|
| Messages for witnesses | None: three fields of the heartbeat. Each answer then comes with the witness's incarnation, map version and remembered position. |
| Heartbeats to all witnesses | Built first, and dropped. It broke the limit of 896 idle bytes per node and second in a cluster of 200. |
| The generation of an erased disk | A generation is ordered by its map version first. A new incarnation is registered in a newer map, so it reads nothing. |
| A restart while some shards wait | Each shard's outstanding pulls are stored apart from its partners. Otherwise one dead partner would withhold the runtime file, and each crash would count as a power loss. |
| A join | Both ends store a generation with the new epoch. Being partners is not enough, because a node that rejoins after an erased disk is a partner already. |
| A partner that imports its shard | It answers that it has nothing. Otherwise a power failure with one erased disk would deadlock: the import needs a voter, and the voters need that answer. |
| A crash between the log's record of a start and the runtime file | The log also names the process whose file proved that start. |
| Log positions in heartbeats | Kept. They expose most snapshots with memory, and cause the loss notice when a majority is rolled back. |

An increment that a power loss interrupts looks like a rollback, so that start pulls from all holders. A clean stop waits up to 1 s for it.

## What failed

- The design's first draft let an unproven start store its generation at only half of the witnesses. The model refuted it.
- The node repeated increments in a loop until no witness had a higher entry. A mutated heartbeat with an entry of a future map made that loop endless.
  Such an answer is now ignored.
- The runtime file replaced `log-position`. But only that file had exposed a restore of all data directories, or of the only one, across a reboot, so devices
  were falsely `synced` (`test_restored_clusters.py`). A background task now copies the runtime record to the state directory, with at most one fsync per 300 ms.
  The copy causes a loss notice, and never proves a start. Writing it only at starts and stops would miss a snapshot of a running node that then loses power,
  and writing it before each vote would double the fsyncs of a send. The `log-position` of 0.3.0 is not read, so a restore during the upgrade itself is not exposed.
- Any process of the tie breaker could confirm a clean stop. So B stops beside A, A is declared lost, and B confirms a write with C. Then B is restored and A returns
  with its disk, and both lack the write. To them that is a restart of A during B's reboot, so this case now waits too: the record names A's process. Refusing `--lost`
  would block a cluster for good, and a new incarnation of B would vanish with the restore. If A was declared lost while it ran, against the manual, A and B see
  exactly a clean reboot of B while C is down. Waiting there would stop every such reboot, so it stays in the fault model.
- Start pulls had the space limits of repair. After a power failure of three full nodes that each lacked one blob, none voted, so nothing could be delivered or removed.
  They now use the reserve file's share for deliveries, whose limit keeps removals possible.
- `status` named only the waits of starts. So with two of four nodes dead, `remove` hung without advice, where 0.3.0 took 6 s. It now names a blocked increment or join, and
  `recover --lost`. The increment cannot do with one witness of three, because the other two would confirm a snapshot from before it.
- Finished pulls were saved only at the next tick. A node that was killed within 100 ms of its cluster's formation then waited like an empty one.

## Tests

| Test | Result |
|---|---|
| `replication_model::start` | No hidden write in over 12 million states: 3 to 5 nodes, an erased witness, a growing pod, and three kinds of moves. Each of 12 clauses has a counterexample. |
| `relay_simulation::start_rule` | Each of 13 defects gives a wrong answer in a scripted rollback. |
| `starts` in `sorrel-relay` | The scenarios above, and what ends each wait. |

The simulator used to restore only snapshots whose successors had been reported to peers. It now restores any, also forward, and hides the log positions in
half of the seeds. One seed then failed its check that an intact disk keeps its incarnation: a peer that had been down exposed a rollback 14 s after the node had
caught up. That rejoin is needless but safe, so the check now allows one per rolled-back incarnation.
