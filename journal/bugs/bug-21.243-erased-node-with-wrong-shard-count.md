# 21.243 An erased node with an edited `shard_count` panics, or cannot start after the correction

**Found by** a model that tested the [refusals of misread input](../decisions/typed-input.md).

**Symptom.** With too few shards, the node panicked. With too many it asked for the right value, and then refused its own store as incompatible.

**Cause.** A node creates its store from its configuration, before it hears from the cluster. Raft then gave the core a map with another shard count.
Gossip drops such a map, so a node outside the control group had nothing to compare its configuration with.

**Fix.** The core ignores a map with another shard count. A node without a group asks one founder per second for its map, and exits if the count differs.
A start replaces a store with another count if that is empty and has never received a map.

| Option | Result |
|---|---|
| Ask the cluster before creating the store | Rejected. Nobody answers at the first start, or during a partition. |
| Delete the store at the exit | Rejected. A node that is stopped before it hears from the cluster keeps it. |
| Tell the operator to erase the directory | Rejected. That is dangerous advice, and the node can tell when it is safe. |

**Tests.** `test_erased_node_refuses_another_shard_count` and `test_changed_shard_count_leaves_a_used_store_intact` in `regressions/tests/test_misread_input.py`.
