# Lost disks and joins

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
