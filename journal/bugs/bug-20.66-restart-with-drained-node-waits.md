# 20.66 Four nodes, of which one is drained, need all three others after a full stop

**Found by** a model that tested the fixes of group 8. It is a remainder of 8.2.

**Symptom.** After `drain 3` and a start of all but node 2, no blob became `sent`. `status` named the awaited node, whose start ended the wait.

**Cause.** Witnesses are drawn from the neighbors. A node that shares no shard with the drained one, and is not next to it in the ring, has two and needs both.

**Fix.** A pod with three holders keeps one drained node as a witness, until that is removed. The first fix added the node at ring distance 2 to the neighbors, from which the
[start rule](../decisions/start-rule.md) no longer draws witnesses.

**Cost.** While the drained node and another are both down, a third one's restart waits for one of them. So a node without shards that is not drained, which may
be dead and replaced, is no witness.

**Test.** `test_four_nodes_with_a_drained_one_restart_without_one_witness` in `regressions/`, and `witnesses::drained_node_is_a_third_witness` in `sorrel-relay`.
`witnesses::third_witness_admits_no_disk_of_an_earlier_start` checks that a rollback is still detected.
