# 21.84 A device recovers from a full disk only on ext4, and dies on btrfs

**Found by** a model that tried failures from public bug reports.

**Symptom.** A device whose received blobs filled btrfs died of `SIGBUS`. After another program had filled the disk, `prune` failed on XFS, ext3, btrfs, under a quota, and in a sparse copy.

**Cause.** The device wrote until the disk refused, and btrfs then had no block for a write to SQLite's mapped index. The reserve assumed ext4: SQLite reports a file that
it cannot create as `CANTOPEN` and a quota as an I/O error, a sparse file has its length without blocks, and ext3 has no `fallocate`.

**Fix.** A transaction that grows the database fails if it and its checkpoint would leave under 8 MiB, or a sixteenth of a smaller volume (`sorrel-client/src/storage/margin.rs`).
One of up to 16 KiB may use half of that. Both errors count as a full disk, an open shortens the reserve until it succeeds, and the reserve is measured in blocks, and written if need be.

I meant to delete the reserve. But a margin binds only this device, and only a file keeps space from another program. [21.85](bug-21.85-prune-fails-on-full-btrfs.md) remains.

**Cost.** Two queries per commit, and a `statvfs` and a `stat` for one that grows the database. A device refuses blobs on a disk with a few MiB left. A quota that `statvfs` omits gets no margin.

**Test.** `test_device_survives_blobs_that_fill_btrfs` and `test_sparse_copy_prunes_after_another_program_has_filled_the_disk`. No test has a quota.
