# 20.303 A shard whose oldest layer does not fit the disk merges nothing

**Found by** a model that read the store's merges for 20.301. It was shown on a simulated disk only.

**Symptom.** On a filled disk, a shard had 100 layers after 100 checkpoints with removals. From 48 layers on it refuses appends, also those of deliveries.

**Cause.** With garbage or a run in a shared file, the shard planned only the merge that includes its old layers. If that did not fit, no other was planned.

**Fix.** It then plans among the newer layers (`find_fallback_index` in `tiered/merge_budget.rs`).

**Cost.** None.

**Test.** `new_layers_are_merged_while_the_oldest_layer_does_not_fit` in `sorrel-store`.
