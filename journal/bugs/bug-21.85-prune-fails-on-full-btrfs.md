# 21.85 `prune` fails on a btrfs volume that another program has filled

Open.

**Found by** a model that tried failures from public bug reports.

**Symptom.** With 30 MiB of blobs, `prune` failed or died of `SIGBUS`, also under a quota. After the device itself had stopped at its margin, it pruned 21 MiB in one run.

**Cause**, from a trace. btrfs writes the zeros for each pruned page into new blocks, and the free space fell by 2 MiB with each step until the reserve was spent. It frees an old extent
only as a whole. So a larger database may also fail at the margin. Without any free block, a write to SQLite's mapped index raises `SIGBUS`.

**Attempt.** None was built. Pruning without the zeros would leave blobs in the file after an interruption. The attribute `NOCOW` applies only to new files, and turns off the checksums of btrfs.

**Test.** The case `btrfs` of `test_sparse_copy_prunes_after_another_program_has_filled_the_disk`, an expected failure.
