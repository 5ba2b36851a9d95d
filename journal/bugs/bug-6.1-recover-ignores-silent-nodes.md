# `cluster recover` ignored silent nodes that nobody had named

## Found by
A model that tested the control plane.

## Symptom
With one of four disks erased and two founders removed, `recover` succeeded before the three intact nodes had started. They then deleted
every shard, and 0 of 12 sent blobs arrived.

## Cause
Only the voters and holders of the newest answering map had to answer. That was the configured first map, which lacks every added node.
`form` made the same mistake, and so did a start from the outdated map of a node that had been down.

## Fix
Before a group starts, every node must answer or be named as lost that the map, the operator's directory or an answering node's
`added-nodes.toml` lists. `form` refuses a cluster to which nodes were added.

## Cost
After most voters have lost their disks, a silent node without shards also blocks the new group, until it starts or `recover --lost` names it.

## Test
`recover_and_form_refuse_while_nodes_of_the_directory_are_silent` and `outdated_map_starts_no_group_while_a_later_node_is_silent` in
`crates/sorrel/tests/cluster/formation.rs`.
