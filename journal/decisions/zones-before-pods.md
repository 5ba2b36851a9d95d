# Zones before pods

**Problem.** A pod saves links, and a zone protects data. The planner ranked them the other way round ([32.11](../bugs/bug-32.11-growth-puts-majorities-into-one-zone.md)).
Only the chosen options were built.

| Question | Option | Result |
|---|---|---|
| The rule for a move | It keeps the number of zones that the shard can lose | Too weak: with three replicas it allows `aab` to become `aaa`, which loses the data with one zone. |
| | **It raises no zone's count** | It implies the first, for any number of replicas. |
| A pod that lacks a zone | Weigh each pod by its smallest zone | Rejected. A pod of 11/11/10 and one of 11/11/11 would differ by 10%, above the tolerance of 4%, so intact clusters would move shards after the upgrade. One node in a stray zone would draw all shards to its pod. |
| | **The replica stays outside its pod, and pods swap nodes** | The shares stay as they were. |
| A node above 75% without room in its zone | It never crosses zones | Rejected for a zone that has lost a node: its peer would refuse writes again ([16.1](../bugs/bug-16.1-dead-node-fills-zone-peer.md)). |
| | **It crosses only if its zone has a dead, lost or drained node** | Otherwise it refuses appends at 80%, which loses nothing. |
| When `status` is unhealthy | Whenever the members have enough zones | Rejected. `status --wait` would never return after a replacement in a full cluster, although nothing can move. |
| | **While the plan ends a majority; otherwise a warning** | |
| Witnesses of a small pod | Borrow single nodes | Rejected. A witness keeps entries and links by the symmetric relation. |
| | **Merge it with the next pod** | |

A shard's moves can start in any order. So the plan omits one that would crowd a zone until another has ended.

**Wrong guesses.** That the repair of a majority could use the limit of other optional moves: a cluster that 0.4.0 split at 72% has no node below 70%. And that a plan which cannot be
carried out is harmless ([43.2](../bugs/bug-43.2-planner-repeats-moves.md)).
