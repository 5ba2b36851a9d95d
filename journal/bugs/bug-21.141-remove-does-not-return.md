# 21.141 `cluster remove` does not return beside a hung disk

**Fixed.** On a heavily loaded machine, `test_move_to_a_node_with_a_hung_disk_is_cancelled` sometimes hung, although the node was removed.

**Cause.** A debugger showed the command in the `flock` of `lock_directory` (`added_nodes.rs`). It updates the list of added nodes in every node's credentials
directory. A node that runs in that directory holds the lock during its own update, whose fsync hung.

**Change.** The command waits 10 s, skips that directory with a warning, and succeeds. The node updates its list from the map, as one on another machine does.
Then 16 of 16 runs passed under load.
