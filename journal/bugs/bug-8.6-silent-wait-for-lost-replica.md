# A node waits silently for a replica that is lost or cannot write

**Found by** models that tested the relay's failure handling and recovery.

**Symptom.** A node with a copied or empty data directory never votes although the absent replica is declared lost. A node that awaits a witness with a hanging fsync logs nothing, and `recover --lost` refuses that witness.

**Cause.** The check of an unverified disk needed every entry of the shard's replicas. The log named only witnesses that were silent. `recover` took any answer as proof that a node is not lost.

**Fix.** The check skips replicas that are declared lost. After 5 s the log names all awaited witnesses and replicas, and `status` names the witnesses. `recover --lost` treats a named node that cannot write as silent.

**Cost.** None.

**Test.** `unverified_disk_names_a_missing_replica_and_votes_once_that_is_declared_lost` in `sorrel-relay`, `names_awaited_nodes_once_although_none_is_silent` in `sorrel-node`, and
`test_waiting_node_names_a_stalled_witness_which_can_be_declared_lost` in `regressions`.
