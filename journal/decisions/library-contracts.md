# What the code assumes about its libraries and the operating system

**Problem.** Each adapter relies on behavior that its tests would not show to be missing, such as an order of writes
across a crash. A model that had not written them read them against the locked versions' source and documentation:
openraft 0.10.2, rustls 0.23.49 and tokio-websockets 0.13.4. Everything here is an argument on paper.

A second model read the server crates again after their last changes. Those three versions, the Raft adapter's writes
and the WebSocket adapter had not changed. It added the last two sections, and the bound on handshakes.

## Raft storage

| The library requires | The adapter |
|---|---|
| Writes of vote and log are serialized, and durable before they return or call back. | One lock, and one file that each write replaces with fsyncs of file and directory. |
| Appended entries are readable when `append` returns, and reads are atomic. | Readers get an `Arc` that is swapped before the return. |
| The log has no hole. | Truncating and purging are one replacement each. |
| At start, the state machine is not behind the purged log. | Snapshot and purge are separate writes, which would be unsafe in the wrong order. The library makes `PurgeLog` wait for the snapshot, and cleans up a log that a crash left behind it. |
| Without `save_committed`, the state machine may restart in an older state. | The core keeps its own map and ignores older ones, and each change is checked when it is applied. |
| `append` should not block. | It does, for one fsync. That delays only the control group. |

## TLS

| Assumption | Source |
|---|---|
| A peer without credentials costs bounded memory. | rustls limits a handshake message to 64 KiB, and the HTTP head has its own limit of 8 KiB. A link's 16 MiB are reserved only after mutual TLS. That was **incomplete**: only the open-file limit bounded the number of handshakes on a node, and a store that cannot create a run stops. A node now keeps at most 4,096. |
| Queued data reaches the kernel. | rustls buffers up to 64 KiB of output, so a write alone does not ensure it. Both kinds of connection flush. |
| A missing `close_notify` hides no truncation. | Both kinds of message state their length. |

## WebSocket

| Assumption | Source |
|---|---|
| `max_payload_len` bounds memory. | It is checked on each frame header before any allocation, and on the sum of fragments. One connection can hold twice the limit. |
| A message took at least its shortest encoding, which decides when the buffers may be dropped. | The decoder rejects longer length encodings, and fragments only add bytes. |
| `start_send` works without `poll_ready`. | `Sink` forbids that, but this version only appends to a queue. Check it again at an upgrade. |
| Every frame is charged to the connection's rate limits. | **Wrong.** Pings, pongs and empty continuation frames were consumed without returning a message. Pings and pongs are now charged, and the bytes between two messages are limited. |

## Files

[`fs/mod.rs`](../../crates/sorrel-store/src/fs/mod.rs) lists the store's expectations.

| Assumption | Source |
|---|---|
| A flush may publish its summaries before its run is synced. | They exist only in memory. The order on disk is unchanged: run, manifest, directory, rename, directory, and only then the removal of old runs. |
| `write_file_atomically` is durable. | `persist` of tempfile 3.27 syncs neither the file nor the directory, so the function syncs both. A kill during it leaves a temporary file, which the next write in that directory removes. |
| `preadv2(RWF_NOWAIT)` returns all bytes or counts as a miss. | `readv(2)`: it may be short, and Linux 5.9 and 5.10 may return 0 before the end of the file. Both count as misses. |
| A run may be accessed both directly and through the page cache. | `open(2)` advises against it, above all for overlapping ranges. No block is written both ways, and a run is read only after its last sync. |
| A failed read is as fatal as a failed fsync. | **Wrong** for a synced, immutable run; see [unreadable-blocks.md](unreadable-blocks.md). `read(2)` names `EIO`, and the kernel's block layer also returns `ENODATA` and `EILSEQ`. |

## Tokio 1.55

| Assumption | Source |
|---|---|
| A timer resolves a millisecond. | The documentation of `sleep`. The spacing of peer writes is rounded down to that. |
| Every branch of the node's `select!` gets its turn. | **Wrong.** With `biased`, fairness is the caller's job, and control requests came after two queues that a saturated node never empties; see [overload-control.md](overload-control.md#shares-in-a-node). |

## SQLite

[client-storage.md](client-storage.md#assumptions-about-sqlite) has the assumptions of the client and the notes app, which
were read against the bundled 3.55 twice.
