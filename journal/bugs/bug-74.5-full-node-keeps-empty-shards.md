# 74.5 A full node keeps its empty shards

**Found by** a model that kept one volume of six full. 0.4.0 has it too.

**Symptom.** Half of a small relay's groups got no `sent` for minutes, although the node's zone peer was empty.

**Cause.** The planner moved only shards with cells off an overfull node, because no other frees space. But a shard has the level of its fullest replica, so the empty ones refused every append, and stayed empty.

**Fix.** A node above the watermark that its other shards cannot relieve gives away the empty ones too, under the same rule for zones.
The first fix failed in 3 of 6 runs: a store without a byte on a disk without a free one has a size of 0, which the planner took for no limit.

**Cost.** They move back once it has room.

**Test.** `test_full_node_gives_away_its_empty_shards` in `regressions/tests/test_full_disks.py`, and `moves_empty_shards_off_a_full_disk_on_which_the_store_has_no_bytes`.
