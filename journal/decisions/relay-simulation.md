# Testing replication against its promises

## Problem

The relay's own tests were written by its author, on in-memory stores, one scenario at a time. The promise that
matters, that a confirmed cell survives any minority of disk losses, depends on the node, the store and the planner
together, and devices hide a loss by replaying their outboxes.

## Options

| Question | Chosen | Rejected, and why (arguments on paper) |
|---|---|---|
| What runs | Real node, tiered store and planner in one thread | Real processes: no reproduction, and no lost unsynced writes. In-memory stores: would have missed the first finding. |
| Raft | One linearizable map with outages | openraft in virtual time needs a simulated tokio runtime. Raft is therefore not covered here. |
| "Durable on a majority" | Copy each disk as a power loss would leave it, and open the real store on the copy | A wrapper around `Store` trusts the store's own durable position. |
| When another disk may be lost | As soon as the cluster reports healthy | A fixed delay would not test that `healthy` is true. |
| Showing that checks fail | A filter that edits messages between nodes | Seeded bugs in the node put test code in the product. |

## Findings

All rates are measured with `sorrel-sim simulate-relay`.

| Rate | Bug | Fix |
|---|---|---|
| 31 of 100 seeds | After a failed fsync and a restart without reboot, the last log frame was readable but never written. The next power loss left a hole before confirmed commits. The store's tests always cut the power after a failed fsync. | Rewrite the last frame at open. |
| 1 of 600 | A replica that had discarded a corrupt cell still completed majority reads, so `caught_up` preceded a confirmed cell. On paper, the same hole loses the cell in a move. | Persist the discarded IDs, and abstain until they are repaired. |
| 6 of 500 | A copy cannot finish while a replica is joining. If that replica was lost, the copy used up the move budget and the replica was never replaced. | Cancel such copies. |
| Scripted | A lagging replica with a small disk filled it during a majority read, and then failed that subscription forever. | Fetch one batch past the critical level, then redirect. |
| Scripted | The space level flaps during a merge, whose output is counted twice. It only refuses early. | Count it once. |

After these fixes, seeds 0 to 2,999 pass: 86 simulated hours, 134,132 faults, 9,893,812 confirmed cells and 43,101
finished joins. That sweep preceded the last fix in the table.

## Wrong guesses

- "An intact disk never takes a new incarnation" failed in 17 of 200 seeds. All that I traced were founders without
  shards, which cannot tell a restart from a wipe and have no vote to lose. The check now covers founding replicas.
- Two "unanswered writes" in 4,000 seeds were the harness. Pushes kept a link alive whose requests a one-way
  partition stalled.
- Arbitrary rollbacks cannot be required to be harmless. With x on A and B, B rolled back, A unreachable and C never
  told of B's progress, B and C cannot distinguish this from a run without x. Schedules use witnessed snapshots.

## Second reading of the narrowed checks

A second model, which had not written them, compared the three changes above with the product's promises.

| Change | Verdict |
|---|---|
| `NeedlessIncarnation` covers founding replicas only | Too loose, but it hid no loss. It exempted every added node and every repaired disk for the whole run. It now also covers any node that starts on a whole disk while the committed map gives it a vote, and a scripted test shows that for an added node. Seeds 0 to 1,999 pass (89,497 faults). |
| Only a pong keeps the simulated gateway's link alive | As strict as needed. The check is about nodes, and a node cannot answer a request that never arrived. The real gateway does count pushes as signs of life, but it hedges a write after 250 ms and fails it after 5 s, which its own tests check. With TCP the pushes would stop too, because the partition also drops their acknowledgments. |
| Schedules restore only snapshots that peers saw the node pass | Enough for "a confirmed cell survives a minority": in the example, x is still on A. It is not enough for "an old disk catches up before it answers". Snapshots are taken in a healthy cluster, so every peer is a witness, and no schedule has a rollback of seconds that only a stopped node saw. The independent check's `hide_rollback` fault covers that, and found that B and C then serve without x. |

The strictest form of the first check, that no intact node ever gives up a vote that it has, failed in 1 of 600
seeds. In seed 269 an added node restarted before its first shard, then joined two, and only afterwards heard from a
peer that remembered its first process. It rejoined both within 170 ms and erased nothing. That is the known
restart that looks like a wipe, detected late, so the check still exempts it.

## Model check

The first model kept every committed map in the state. One move and one wipe took 12,024,555 states, three wipes
2,036,230, and five replicas with one move did not finish in 5 minutes. Four reductions, measured only together,
gave 485,910, 5,990 and 2,486,854: omit the bulk copy, forget maps that no node uses, compare maps without their
versions, and pick the interchangeable initial replicas in ID order. The model found no bug. The first variant without
a durable fence let a node return to any old map, and its counterexample was a spurious deletion; it now only undoes
one map of a source.

## Fuzzing

Every format that matters is authenticated, so plain byte fuzzing tests only the MAC. The stateful targets instead
edit real messages after decryption. They are slow: in 60 s of libFuzzer on a machine with a load average above 100,
the device and peer targets ran about 1,000 to 1,600 inputs each, against 170,000 to 10 million for the plain parsers.
A further 19,000 uninstrumented runs of those three targets, with up to 60 edits each and extreme integers, found
nothing either. That is weak evidence, and they deserve hours.

Seeded edits to control requests and to `control.state` made the planner panic at once: a map decoded whatever its
shards named. Only another node or a file with a valid checksum can supply one. Decoding now rejects an inconsistent
map. A delta is still trusted to name only members.

## Cost of repair on 0.1.0

`sorrel-sim measure-repair` runs 3 nodes with 64 shards and the default store. The figures are counts in virtual
time, so they do not depend on hardware.

Bytes between all nodes, without TLS and TCP, from the restart of a replica until the cluster is healthy. Mailboxes
hold 10 cells, and each missed cell is in another mailbox, which is the worst case:

| Missed | 10,000 stored cells | 100,000 stored cells |
|---|---|---|
| 0 | 499 | 504 |
| 10,240 | 26,365 | 28,303 |
| 102,400 | 177,855 | 195,951 |
| 1,024,000 | 1,599,002 | 1,747,565 |

At 10 acks per second and the default retention, a node has at most 15,420 tombstones over 6 hours.
