# 50.6 One bad block in an empty log frame stops a node, or makes it rejoin

**Found by** a model that tested the fix of [32.3](bug-32.3-damaged-last-frame-is-taken-for-torn.md), which puts such a frame after every isolated commit. 0.4.0 has one after a pause of 200 ms.

**Symptom.** After a crash and one bad block, a node with one replica stopped, and any other rejoined all its shards. No record was damaged.

**Cause.** An empty frame has no parity, and recovery took any invalid block before a valid header for corruption.

**Fix.** A single invalid block before a valid header counts as an empty frame, because a frame with records has at least two. The next frame's position still has to continue the log.

**Cost.** None, and the format is unchanged.

**Test.** `no_damaged_log_block_silently_drops_a_durable_mutation` in `sorrel-store`, which now allows no gap, and `test_node_repairs_one_damaged_block_of_its_log` in `regressions/`.
