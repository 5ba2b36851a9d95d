# 45.3 In a partition between nodes, a loaded gateway leaves most sends unconfirmed

**Found by** a model that split six nodes 3 to 3 under load. 0.4.0 has it.

**Symptom.** Every shard had a majority, and the gateway reached all nodes. At 300 sends/s, a fifth to a third were confirmed while the partition lasted.

**Cause.** Half of the writes started on the wrong side, and waited there for 2 s. Their retries exceeded the gateway's budget of a tenth, and a device's own retry has the same first node.

**Fix.** A node that fails to dial a majority *declines* the write at once, with a redirect that names no replica, so the gateway still learns no shard. It has cost the replicas nothing, and the gateway sends it on
without budget, to six nodes in all. A write that would start the next dial is attempted as before.

**Cost.** One lookup per replica and write. While a shard has no majority anywhere, its writes are decrypted on up to six nodes instead of three, unless the gateway's links are saturated. They fail at once instead of after 2 s.

**Test.** `node_that_is_cut_off_from_the_majority_declines_writes_at_once` in `sorrel-relay`, `confirms_every_write_that_half_of_the_nodes_decline` in `sorrel-gateway`, and `regressions/tests/test_partition_behind_gateway.py`.
