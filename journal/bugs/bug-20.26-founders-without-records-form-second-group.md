# 20.26 Founders that lose their disks and their list of added nodes while cut off form a second cluster

**Found by** the model that fixed [6.3](bug-6.3-second-group-confirms-writes.md), of which this is the remainder.

**Symptom.** All founders start with empty disks and their directories as `create` wrote them, cut off from every added node. They confirm writes. When the
two sides meet, the cells of both survive, but until then a drain can end without a sent blob, and a slot can get two values.

**Cause.** The founders cannot tell this from the first start of a new cluster, and a first start needed no command.

**Fix.** Only the operator knows that a cluster is new. A node records beside `added-nodes.toml` that it has served, and [no copy keeps that](bug-21.245-copied-directory-forms-second-cluster.md). A group starts by
itself only if more than half of the nodes have the record. Otherwise it takes `form` or `recover`. Erased disks still resume by themselves.

| Option | Result |
|---|---|
| An expiry time for the first start | Rejected. The bug stays until then, and afterwards an erased cluster does not resume. |
| The file's existence is the record | Rejected. `add-node` writes the file too, so a backup from between two additions has the bug. |
| One node with the record suffices | Rejected. A founder that was down during the addition then starts a group with two redeployed ones. |
| A node writes the record when its map names a group | Rejected. The two redeployed nodes get that map from the outdated one. |
| Only `form` forms | Rejected. It breaks every script that waits with `status --wait`, as the guide did. |
| `status --wait` forms while the directory has a plain marker | Rejected. The first backup has the marker, and is the copy from which founders are redeployed. |
| **The marker holds a ctime, and lasts an hour** | Chosen. No copy has that ctime. The hour covers an original that stays unused on a laptop while its copy runs the cluster. |

A node writes the record before it sends the first report that shows it voting. So a cluster that `status` has seen healthy has its records.

**What remains.** No node can tell these apart:

1. The disks of a cluster that never grew were erased.
2. All founders returned to machine images from between `form` and `add-node`, and the added nodes are cut off.

A wait in the first would stop every restart without a control group until an operator acts, and would not help: images that include the data
resume their old group. So the nodes resume, and the two sides merge without losing a cell. The [fault model](../../docs/fault-model.md#nodes) states it.

**Tests.** `regressions/tests/test_formation.py`. For the default, `rejoin::cluster_returns_after_every_disk_is_erased` and
`formation::earlier_history_continues_although_erased_founders_have_a_higher_version`.
