# 20.304 A run file without live cells is not freed on a disk that another program has filled

Open.

**Found by** a model that tested the changes to the store.

**Symptom.** All cells of a shared file of 30 MiB were removed. After 180 s the nodes had no free byte, and refused sends. Nothing was lost.

**Cause.** A gap in 20.301. `estimate_output_bytes` takes the live bytes of the whole shard for those of the merged runs, so the merges do not seem to fit the reserve.

**Attempt.** The estimate now counts only the records of the merged runs (`bound_live_bytes` in `tiered/cold.rs`), and the test passed in its one run since. Older live cells of the shard still count.

**Test.** `test_shared_file_without_live_cells_is_freed_on_a_full_disk`, an expected failure that depends on the timing of a checkpoint.
