# 20.116 A gateway adopts the node list of a removed node

**Found by** a model that checked recorded histories. Only its title survived, so the case was derived from the source again. It is a gap in the fixes of 20.20 and 20.28.

**Symptom.** After all other disks were erased, a removed node started with its old map. When a listed node was down, the gateway took that map's list, which lacked two of the five nodes.

**Cause.** The gateway orders lists by version, and the erased history had the higher one. The nodes refuse the removed node, so its map is never corrected.

**Fix.** Before it closes a discovery link, the gateway asks for the removed IDs of `added-nodes.toml`. It drops a version that came from one of those nodes, and asks them only once no other
has answered for 10 s, because a cluster from a backup uses their IDs again.
Ordering lists by history was rejected: the removed node's earlier history is the greater one.

**Cost.** One more request per link, about every 4 s. A node of 0.2.0 closes the link instead of answering. A gateway that has just started, or has lost all current nodes, can use the old list until it reaches a current node.

**Test.** `test_gateway_ignores_the_node_list_of_a_removed_node_with_a_higher_version` and `test_gateway_follows_a_restored_cluster_that_uses_removed_ids` in `regressions/tests/test_removed_nodes.py`.
