# 20.66 Four nodes, of which one is drained, need all three others after a full stop

**Found by** a model that tested the fixes of group 8. It is a remainder of 8.2.

**Symptom.** After `drain 3` and a start of all but node 2, no blob became `sent`. `status` named the awaited node, whose start ended the wait.

**Cause.** Witnesses are drawn from the neighbors. A node that shares no shard with the drained one, and is not next to it in the ring, has two and needs both.

**Fix.** A node with shards and only two neighbors also gets the node at ring distance 2. Both derive that from the map, so the relation stays symmetric.

**Cost.** One more pair exchanges heartbeats. A node of 0.2.0 does not, so in such a cluster its new neighbor counts it in `sorrel_node_silent_peers` until it is upgraded.
That is why other clusters keep their neighbors. While the drained node and another are both down, that node's restart now waits for one of them, as that of its peers already did.

A node that has never had a shard does not help at its first restart. Its disk is still unverified, so it counts as erased. Verifying it without a shard's replicas could let an erased node vote.

**Test.** `test_four_nodes_with_a_drained_one_restart_without_one_witness` in `regressions/`, and `witnesses::node_without_shards_is_a_third_witness` in `sorrel-relay`.
`witnesses::third_witness_admits_no_disk_of_an_earlier_start` checks that a rollback is still detected.
