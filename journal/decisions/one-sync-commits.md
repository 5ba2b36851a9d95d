# One fsync per commit

**Problem.** Since the fix of [8.1](../bugs/bug-8.1-damaged-last-frame-is-dropped.md), a commit waited for its frame and for a later one. That later frame was nearly always an empty one:
a traced node wrote 342 frames with records and 321 empty ones per second. Thirty nodes on one disk issued about 240,000 disk flushes in a run of 80 s.

Within one sync, a damaged frame and a torn one look the same. So a confirmed frame must survive damage by itself.

| Option | Verdict |
|---|---|
| Write each frame of up to 128 KiB twice | A prototype cut fsyncs from 663 to 444 per second, but doubles 37 KB of log per send. |
| A second copy of the header | Tells nothing: a valid header beside a bad body is torn or damaged. |
| Write the empty frame without a sync | A power loss takes it. |
| One parity block per frame | Built. It has the size of the empty frame that it replaces. |

**Design** (`tiered/log/frame.rs`). The parity is the XOR of the data blocks and a keystream, without which the frame lengths would be visible on the disk. Recovery tries the
difference on each block until the frame authenticates, and finds a lost header by trying each later block as the parity. That is quadratic in the frame: about 16 GB of AES for
the largest one, and microseconds for a usual one. Each start rewrites the last frame whole. The frame is now also encrypted out of place, which saves one copy of every cell.

**What changed in the promise.** Before and after, no single damaged block drops a confirmed mutation, and some pairs of blocks do. Before, those were a frame's block and the empty frame.
Now they are any two blocks of the last frame, until the next commit or the empty frame that follows after 100 to 200 ms of idleness. In exchange, one damaged block anywhere in the log no longer
costs a salvage.

**Test.** `one_sync_confirms_a_commit_whose_blocks_survive_any_single_overwrite` and `no_damaged_log_block_silently_drops_a_durable_mutation` in `sorrel-store`, and the fault `damaged-log-tail`.
[store-tail.md](../measurements/store-tail.md) has the measured gain.

**Reverted.** The narrower promise gave a wrong answer ([32.3](../bugs/bug-32.3-damaged-last-frame-is-taken-for-torn.md)). A commit waits for a later frame again, and frames keep their parity.
