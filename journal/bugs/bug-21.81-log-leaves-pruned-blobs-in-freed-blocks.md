# 21.81 A pruned blob stays in the freed blocks of the write-ahead log

**Found by** a model that tried failures from public bug reports.

**Symptom.** After `prune`, the image of an ext4 volume had 5 or 6 plaintext copies of the blob.

**Cause.** Every value passes through the log, and truncating a file overwrites nothing.

**Fix.** Before each truncation, the log's frames are overwritten with zeros and synced (`sorrel-client/src/storage/checkpoint.rs`). SQLite no longer shortens a large log by itself.

| Option | Result |
|---|---|
| Overwrite the checkpointed log under the write lock | Rejected on paper. After a power loss, SQLite could apply an intact first part to the later database. A writer beside a reader would also append to a log without a header. |
| Start a new generation with an empty commit, and overwrite the old one | Safe, but it takes five more fsyncs. |
| Start it with a page that is flushed and rolled back (chosen) | Two more fsyncs. |
| Encrypt each blob under its own key | Rejected on paper: that key passes through the log too. |
| A wrapper of SQLite's file layer | Not built. It needs unsafe code for every file operation. |

**What remains.** Copy-on-write file systems and flash controllers keep old blocks anyway, so on APFS, f2fs, btrfs and ZFS nothing is overwritten, and most phones pay nothing.
A commit of another process between the overwrite and the truncation is not overwritten, nor is a log after an I/O error, or one that a restore has made stale.

**Cost.** In [copy detection](../decisions/copy-detection.md#cost).

**Test.** `test_log_leaves_no_pruned_blob_in_freed_blocks`, and `loses_no_commit_if_the_truncation_does_not_follow_the_erasure` for a kill in between.
