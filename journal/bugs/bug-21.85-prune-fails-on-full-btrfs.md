# 21.85 `prune` fails on a btrfs volume that another program has filled

**Found by** a model that tried failures from public bug reports.

**Symptom.** With 30 MiB of blobs, `prune` failed or died of `SIGBUS`, also under a quota. After the device itself had stopped at its margin, it pruned 21 MiB in one run.

**Cause**, from a trace. btrfs writes the zeros for each pruned page into new blocks, and the free space fell by 2 MiB with each step until the reserve was spent. It frees an old extent
only as a whole. So a larger database may also fail at the margin. Without any free block, a write to SQLite's mapped index raises `SIGBUS`.

**Fix.** With less than 40 MiB free on a copy-on-write file system, a deleted value of a page or more is not overwritten, and `prune` returns its pages by truncation. An opening with less than 2 MiB free releases the reserve first, so SQLite's mapped index has blocks.

**Cost.** On such a disk, deleted bytes stay in the file until a `prune` or a deletion has finished. The zeros never reached their old blocks there. A process that is already running when another program takes the last block can still get `SIGBUS`, which loses no commit.

**Test.** The case `btrfs` of `test_sparse_copy_prunes_after_another_program_has_filled_the_disk`. It failed 6 of 6 times before.
