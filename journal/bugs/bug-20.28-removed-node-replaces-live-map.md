# A removed node replaced the live map after all disks were erased

## Found by
A model that tested the relay's fixes.

## Symptom
A removed node started with its old disk. All live nodes adopted its map, no replica voted, and 6 of 6 sends stayed unsent for 60 s.

## Cause
The fix of 6.2 lets the earlier history continue, whichever node has it. Only the erased maps had recorded the removal.

## Fix
`added-nodes.toml` also keeps the removed IDs, from the node's map and from the operator's commands. A node neither opens nor accepts a link to such a
node unless its map records the removal too. That covers gossip, the survey before a group starts, and Raft. The order of histories and all messages are unchanged.

## Cost
After an erasure, a removed node is not told of its removal; the nodes that refuse it log a warning. A removed founder cannot rejoin with an empty disk.
A node that missed the removal, and did not get the operator's file, still accepts the removed node's map.

## Test
`test_returning_removed_node_does_not_stop_the_cluster` in `regressions/tests/test_removed_nodes.py`, and
`removed_nodes_do_not_restore_their_map_after_all_other_disks_are_erased` in `crates/sorrel/tests/cluster/formation.rs`.
