# 15.2 Above 90%, a restarted or erased node never catches up

**Found by** a model that tested recovery.

**Symptom.** The documented rolling restart stopped at its first node.

**Cause.** Appends are accepted up to 100%, but repair and joins only up to 90% (`sync/pulls.rs`).

**Fix.** Repair and joins continue beyond the point at which appends stop: into the margin of the disk (15.1), and to 110% of `capacity`. From a source that is full too, only the disk limits them,
since reserved writes exceed any `capacity`. A move still stops at 80%.

A first version let every node repair that far. One that was too small for what it had missed then became `full`, and made its shards refuse all appends. So a node still stops at 90%
if it lacks over a fifth of what it has and its source has space.

**Cost.** A node can exceed `capacity` by a tenth, and its shards then accept only reserved writes until space is freed or they move.

**Test.** `test_restarted_node_catches_up_above_90_percent` and `test_erased_node_rejoins_above_90_percent` in `regressions/`, and `quota::restarted_node_catches_up_*` in `sorrel-relay`.
