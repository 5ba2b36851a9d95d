# 20.302 One missing run file keeps a node that is 61% full from starting

**Found by** a model that tested the relay.

**Symptom.** Without the shared file of its last checkpoint, a node exited with "No space left on device", and did not mention the damage.

**Cause.** That file has a run of nearly every shard. The start rewrote all of them before one manifest freed their old runs.

**Fix.** If the disk fills, an intermediate manifest commits the shards that are rewritten so far (`commit_progress` in `tiered/salvage.rs`). It keeps the log's position and keys, and has their lost ranges
under the metadata key `store/salvage`. That key makes the next start continue the salvage, because a normal replay would apply effects that were computed for the undamaged shards.
If one shard or the log's cells do not fit, the error names the damage and the remedy.

**Cost.** One more metadata key, in the format of `store/lost`. It exists only during a salvage that failed before.

**Test.** `start_without_a_shared_file_needs_space_for_one_shard_and_survives_power_loss` and `salvage_without_space_names_the_damage_and_resumes_on_a_larger_disk` in `sorrel-store`.
