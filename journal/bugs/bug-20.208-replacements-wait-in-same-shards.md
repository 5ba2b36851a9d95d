# After the loss of a majority, both replacements wait in the same shards

**Found by** a model that repeated the tests of 19.3.

**Symptom.** The test that recovers from one survivor took 83 to 131 s for 64 nearly empty shards, and exceeded a timeout of 120 s in 5 of 177 runs.

**Cause.** A join without a majority of sources waits 3 s for offers, and a node runs two joins. The planner gave both new nodes the same two shards, so each of the 128 joins waited.

**Fix.** A lost replica is first replaced in the shards where no other node is joining. The second join of a shard then has a majority of sources.

**Cost.** None. Each shard's first join still waits, so the test takes about 60 s.

**Test.** `replacements_of_lost_nodes_start_in_different_shards` in `sorrel-control`.
