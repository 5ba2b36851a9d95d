# 21.82 A blob that `prune` has moved stays in the database's freed blocks

**Found by** the model that fixed 21.81.

**Symptom.** A device pruned an older blob, and later a note. The image of its ext4 volume still had the note's plaintext.

**Cause.** The first `prune` moves the pages at the file's end into the free ones. SQLite then truncates the file, and overwrites no page beyond its new end.

**Fix.** A row of zeros takes the place of the moved pages, and is checkpointed before the file shrinks (`sorrel-client/src/storage/shrinking.rs`).
I had thought that impossible, because SQLite allocates free pages first. But further such rows can hold those until their turn.

| Option | Result |
|---|---|
| Overwrite through another descriptor | Rejected on paper. Closing it drops SQLite's locks, and a reader may need the pages until the checkpoint that truncates them. |
| A wrapper of SQLite's file layer | Not built. It would write each page once, but needs unsafe code for every file operation. |
| Never move a page | Rejected on paper: `prune` deletes the oldest blobs, so it would return almost no space. |
| Rows of zeros (chosen) | Only ordinary transactions, whose pages also pass through the log. |

**Cost.** Optimized debug builds pruned a directory of 10,000 blobs of 4,000 bytes alternately, three times, on a busy machine. Copy-on-write file systems skip the erasure, and pay nothing.

| Pruned blobs | CPU ms: before; after | KiB written |
|---|---|---|
| 20 | 14–25; 14–23 | 956; 1,281 |
| 2,000 | 148–183; 173–272 | 77,840; 138,232 |
| 10,000 | 482–572; 762–1,054 | 254,512; 710,095 |

**What remains.** A step is not erased within 10 MiB of a full disk, at `max_database_bytes`, or while another process blocks the checkpoint, because the space comes first.
Neither is the one rewrite of a database of 0.1.0. After an interruption, the rows of zeros keep their pages until the next `prune`.

**Test.** `test_shrinking_database_leaves_no_pruned_blob_in_freed_blocks`, and `keeps_all_entries_and_returns_all_space_after_a_kill_between_any_steps`.
