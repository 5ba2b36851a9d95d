# Lost disks and joins

The [start rule](start-rule.md) has replaced the witnesses of this entry. Incarnations, joins and log positions remain.

**Problem.** A wiped or rolled-back replica that votes breaks quorum intersection. It must notice by itself, and
a new cluster, whose disks are all empty, must start without the control plane. The options below are arguments
on paper. The chosen rules have directed tests in `crates/sorrel-relay/tests/node/membership.rs`.

| Question | Option | Verdict |
|---|---|---|
| Empty disk | Register every empty disk through consensus | The first start would need Raft before any write. |
| | Treat it as a rollback to position 0 | Chosen: one mechanism. An empty disk needs all replicas as witnesses, because two wiped nodes would vouch for each other. |
| Position that peers remember | The store's durable position | Saving a peer's position advances one's own, so two idle nodes would fsync forever. |
| | The last mutation of cells or of the map | Chosen. It includes the map, because a rollback can undo an epoch fence too. |
| When a joining replica votes | As soon as it has copied | Unsafe. D votes for x with B before the map knows, B is wiped and copies from A and C, and x is on D alone. |
| | When the map says so | Chosen. The shard tolerates one failure less until the change commits. |
| Sources of a join | The required majority | Sufficient, unless a source has just discarded a damaged cell. |
| | The majority, plus one attempt at each other live source | Chosen. An equal source costs one summary. |
| Corrupt shard index | A join of that shard only | Needs a second kind of registration. |
| | A new incarnation of the node | Chosen. Intact shards cost one summary each, but all need their other replicas to be up. |
| Data on a rolled-back disk | Erase it | Loses what may be the last copy. |
| | Keep it | Chosen. A cell whose tombstone has expired can come back, which is a redelivery. |

Moves, rejoins and recovery from a lost majority are one map state: a set of joining replicas, and at most one
replaced replica. A joiner pulls from `min(majority, intact sources)` nodes. So the recovery path runs in every
ordinary move, and has no code of its own.

**Wrong first draft.** A node added later had an empty disk, so it waited for all replicas as witnesses even after
its join. With another replica dead, the map counted it as a voter and it never voted. A disk now counts as
used once the map has no voting role for it that is unverified.

**Known gap.** Peers learn a position from heartbeats, every 300 ms under load. A shorter rollback is not detected.
Sending the position with each vote would not close the gap, because a coordinator is usually not a witness.

## A snapshot of the whole machine

**Problem.** Node 2 is down, nodes 0 and 1 confirm 20 blobs, node 0 is restored in place, node 1 goes down and node 2
returns. Nodes 0 and 2 were a majority that contradicted nothing, and a device was `synced` with 0 of 20. With slots,
the same run can give a roster two successors.

Two starts from one disk state look the same from inside. So the nodes that the first start needs must intersect
those that the second needs, and the disk state must fix them in advance.

| Option | Verdict |
|---|---|
| A majority, counting the node, records each start | Unsafe with 3 replicas: {0, 1} and {0, 2} meet only in the disk that is rolled back. |
| All other replicas record each start | Safe, but no node could restart while another is down. |
| A start counter in the control group | The same majority of three, and a restart would need the control plane. |
| One designated witness | It cannot be replaced while it is down, so half of the ordinary restarts would wait. |
| More than half of a stored set that follows the live neighbors | Chosen. Changes use joint consensus: both sets apply until half of the old one has recorded the change. |
| That, and a witness that never stopped may vouch alone | Wrong if it was cut off during the first start. |
| The same, only if all its dials to the node were refused | Added. Wrong only behind a firewall that rejects in both directions, or for a start of under 2 s. |

**The cost.** With three nodes the set has two members. The first version (`2fa3de2`) needed both, so after two
crashes one restart was not enough, and five existing tests had to be reordered. That is an ordinary failure, while
a two-way rejecting firewall, a rollback and an outage together are not. So refused dials now count as evidence, and
those tests have their original order. Without such evidence the node waits: that run cannot be told from one in which
it had started with the other witness and was then restored. Safety wins there, because the wait ends with a restart
or with `recover --lost`, while a false `synced` or a forked roster is permanent.

**Found while building.**

- Each start writes to the log, so a restored node that restarts often enough passes the position that its witness
  remembers. The disk therefore lists its unconfirmed starts, and their heartbeats report position 0.
- With position 0, a join by an unconfirmed process would be witnessed by nobody. Transfers now wait too.

`simulate-relay` has the fault `hidden-rollback`. 600 seeds with all faults and 400 with it and six others pass, and
it finds a false `caught_up` once the witnesses' evidence is filtered out.

One seed found a wait without end: a dead node's late registration replaced the operator's declaration that it was
lost, so its peer awaited it as a witness. The map now rejects that for a lost node that is draining.
