# A second control group confirmed writes that were later discarded

## Found by
A model that checked recorded histories.

## Symptom
The founders were erased while cut off from the added nodes. 11 of 24 blobs that became `sent` afterwards were gone when the partition ended.

## Cause
An erased founder knew only the founders, and so took its start for the cluster's first. It also voted in the configured first map before any group existed.

## Fix
Each node keeps the added nodes in `added-nodes.toml` in its credentials directory, and the operator's commands write the same file. No group starts
while one of them is silent, and no node votes without a group.

Two executions remain that the founders cannot tell apart: the first start of a new cluster, and a start of all founders with empty disks and
their directories as `create` wrote them, cut off from every added node. The first must form a group, so the second does. The real history
continues when they meet, and the second one's cells are handed to its replicas.

## Cost
A new cluster confirms nothing before all founders have answered, or `form` has run. After all disks are erased, service resumes only when every added node
has started too, or is named with `recover --lost`. One new file per node, in a cluster that has grown.

## Test
`erased_founders_confirm_no_write_while_added_nodes_are_silent` in `crates/sorrel/tests/cluster/formation.rs`, and
`initial_map_confirms_no_write_until_a_control_group_starts` in `crates/sorrel-relay/tests/node/gossip.rs`.
