# 20.113 Damaged run directories erase intact cells

**Found by** a model that checked recorded histories. Only its title survived, so the case was derived from the source again. It is a gap in the fix of 5.4.

**Symptom.** With one flipped bit in each run's directory on three stopped nodes, the cluster started healthy, and 0 of 4 sent blobs arrived.

**Cause.** Only the directory stores a run's mailbox IDs and the bounds of its record pages. A start left such a run out and deleted it.
The simulator missed that, because it asks the store's own start which cells are readable.

**Fix.** The start reconstructs the directory in memory (`run/reconstruction.rs`), and rewrites the shard. A body's AES-GCM tag is an affine function of its mailbox ID, which is one block of the associated
data, so the run's key yields the ID. Record pages are found by trying each length. The range is still noted as lost and pulled from the other replicas.
A second copy of the directory was rejected: it changes the format, and protects no stored run.

The first attempt trusted every computed ID, so it sealed a damaged body anew, which the `store_files` fuzz target found. Now the ID must also occur in the adjacent
cell, a record, the manifest, or the unverified plaintext of the directory. That attempt also wrote the run twice, and each failed start left a copy on the disk.

**Cost.** The start reads the run twice. Without space for one copy of the shard it fails, and keeps its files. A tombstone is kept only between cells of its mailbox, or after a cell of the run's last one, so removed cells can return (20.160).
Records after a damaged page of the same run are lost on that replica, and so is a mailbox's only cell if nothing confirms its ID.
Identical damage to two adjacent bodies can leave them as cells of a random mailbox ID, which no device reads. An only replica still stops.

**Test.** `test_damaged_run_directories_on_all_replicas_lose_no_blob` in `regressions/tests/test_damaged_pages.py`, `damaged_directories_at_start_cost_no_cell_and_no_record`,
`recovers_the_cells_of_version_1_runs_with_damaged_directories`, and the simulator's `directory_that_is_damaged_on_every_replica_at_the_start_loses_nothing`.
Against the first attempt: `damaged_body_beside_a_damaged_directory_is_never_returned` and `start_with_a_damaged_directory_needs_space_for_one_copy_and_leaks_none`.
