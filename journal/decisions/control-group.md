# Raft for the cluster map, on disks that forget

**Problem.** A wiped node could detect its loss, but nothing committed its new incarnation, so it never voted
again. Raft assumes that voters never forget, and openraft's FAQ shows a committed entry lost through one wiped
voter. Yet a node must return from an empty or rolled-back disk with its usual command, and a cluster from the
loss of all disks. Only the chosen options were built; the comparisons are arguments on paper.

## A voter that lost its state

| Option | Verdict |
|---|---|
| `allow_log_reversion` | The FAQ says that it adds no safety check. |
| Raft state in memory, a new member at each start | Makes rollback impossible, but a cold restart with one dead node would need an operator. |
| The store's incarnation as the member ID | Reuses the data path's witnesses, but they do not see votes, lag 300 ms, and one corrupt shard would cost a voter. |
| **A random member ID that is offered once, and a write counter on every Raft message** | Chosen. Deleting a member is then always safe, so every doubt has the same cheap remedy. |

Followers do not talk to each other, so at first only the leader could witness a rollback, and the leader is
the node most likely to be down when it matters. Messages therefore carry the counters of all members.

An invitation makes a node drop its current member, so a deposed leader's must be refused. Comparing terms
fails when a removed member has a higher term. The invitation carries the index of the committed entry that
added the learner instead.

## A restarted voter

In 0.3.0 a voter started once a quorum that included itself had answered, and the node's witnesses had confirmed its start. The witnesses do not see Raft's
writes. So a voter whose `control.state` came from a snapshot elected a leader with one that had missed the same commit, as
`test_restored_voter_elects_no_leader_with_one_that_missed_a_commit` shows. A restart and a clean stop now prove the file by its write counter. For a power loss:

| Option | Verdict |
|---|---|
| More than half of the other voters report no higher counter | Unsafe with five voters. Leader L commits with B and C, and only L learns B's counter. B is restored, hears C, D and E, and elects D with E. |
| Every other voter answers | Safe, but five voters then tolerate no dead one during a power loss. |
| The voter starts, and refuses candidates behind the logs that it has heard of | Safe, but it filters the library's messages. |
| **Every other voter answers, or enough to meet every quorum have no later vote or entry** | Chosen. The map rarely changes, so the logs are usually equal. Otherwise the others have a quorum, and replace the dead voter. |

The counters were saved up to 50 ms after their message. A leader now saves them before it counts an answer, which adds one write of the file to a commit.
An answer could still be in flight while its sender was restored and started again. It now expires 5 s after its request, and an unproven voter asks the others only after that time.
It also awaits its last leader, which keeps counting an acknowledgment until the entry commits. The tests check both waits, but stage no delayed answer.

## Storage

One file, rewritten whole: no framing, truncation or ordering to get wrong, and it passes openraft's storage
suite. A log in the store's metadata would have shared the write-ahead log with sends. The cost is two fsyncs
and about 100 KB per write at 1,000 nodes (estimated), and proposals are batched.

## Starting a group

| Option | Verdict |
|---|---|
| Founders call `initialize` whenever their disk is empty | Two wiped founders of three start a second group. |
| A marker outside the data directory | The cluster would not return from the loss of all disks, and credentials may be read-only. |
| A majority of founders must answer | The minority may be the only nodes with a map. |
| **Every voter and shard holder answers, old members are deleted, the newest map continues** | Chosen. First start, erased majority, erased cluster and `recover` are one code path. |

The price is that one founder that never starts blocks the first group until `recover --lost`. The map is read
again after the old members are deleted, because one may apply a `FinishJoin` in between, after which a replica
deletes data that the older map counts on.

## Evidence

- `crates/sorrel/tests/cluster/{rejoin,membership}.rs`, with real processes.
- An uncommitted script ran 245 random faults against clusters of 3, 4, 5 and 7 nodes, for 150 s each, with 300
  devices at 40 sends/s and `replace_after_s = 4`: kills, pauses, restarts of all nodes, wipes, and deletions and
  rollbacks of `control.state`, up to 4 in a row. Zero violations, 21 detected Raft rollbacks, 3 groups replaced,
  and at most 8.6 s until settled. The machine had a load average above 100 on 32 cores.
- 100 node processes on that machine were settled 3.1 s after launch, 9.4 s after adding 10, and 5.9 s after
  wiping the first leader (empty stores, one run).

The control plane is not in the deterministic simulator, and these runs had no network partitions.

**Found by the script.** A member that was being replaced was logged as a Raft failure. It was harmless, and the
line is now written only when the supervisor itself deleted the member.
