# 20.32 A removed node's open import blocks a join

**Found by** the relay simulator, with the fault `erased-witness` among others.

**Symptom.** Every replica of a shard rejoins after log damage, and none finishes.

**Cause.** A node was removed during an import, with an incarnation that it could never register. An unregistered node ignored the map's transfers, so the import stayed open and rejected every pull.
The node kept offering the shard, and a join without a majority of sources waits for open offers.

**Fix.** An unregistered node also ends the imports that the map no longer asks for.

**Cost.** None.

**Test.** `unregistered_node_ends_the_import_of_a_cancelled_move` in `sorrel-relay`.
