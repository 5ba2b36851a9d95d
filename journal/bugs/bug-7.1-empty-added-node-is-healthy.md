# 7.1 An added node with an empty disk answers `/health` with 200

**Found by** a model that tested the store and replication, and one that tested the operator's tools.

**Symptom.** For the first 20 to 300 ms, such a node answered 200 without a cell. A rolling replacement that waited for 200 lost 160 of 160 sent blobs.

**Cause.** The check was `voting_shard_count == shard_count`. The node starts from the founders' map, which does not list it, so both were 0.

**Fix.** `NodeStatus::is_healthy` needs evidence: the map lists this incarnation, and the node has a lease in each of its shards. A node without shards
also needs a live neighbor, and none with a newer map. That covers two more forms of the mistake: a snapshot from before the node's first shard, and
a node that is cut off from all others.

**Cost.** A node that hears no majority answers 503 even if the fault is the others'. A removed node answers 503.

**Test.** `sorrel-relay/tests/node/health.rs`, all three.
