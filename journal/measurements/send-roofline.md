# The roofline of one send on the relay nodes

**Goal.** Twice the sends per CPU-second of the best peer. **Result: 0.65 to 0.73 times at 512 B, and 0.55 to 0.59 at
2 KiB**, up from 0.5.

## The floor

A send of `benchmarks/compare-peers` is 4 copies on 3 replicas, and 70% are pushed. A copy of 512 B is one cell, and
one of 2 KiB is three. The unit costs are prior measurements on the same kind of VM, and the sums are on paper.

| Work | KiB at 2 KiB | µs per KiB | µs at 2 KiB | µs at 512 B |
|---|---|---|---|---|
| Receive over TLS: from the gateway, and at two replicas | 38 | 0.35 | 13.3 | 4.4 |
| Send over TLS: to two replicas, and pushes | 34 | 0.48 | 16.3 | 5.4 |
| Open and seal channels | 21 | 0.28 | 5.9 | 2.0 |
| Encrypt and write three logs | 37 | 0.48 | 17.8 | 5.9 |
| Encrypt and write the 30% that reach the cold tier | 11 | 0.78 | 8.6 | 2.9 |
| About 60 cache misses in tables, at an assumed 100 ns | | | 6 | 6 |
| **Floor** | | | **68** | **27** |
| Half of Valkey's cost, which is the goal | | | 60 to 66 | 30 to 33 |
| Measured | | | 212 to 224 | 89 to 100 |

| Per send | Floor at 2 KiB, 512 B | Measured |
|---|---|---|
| Bytes that nodes receive | 38, 12.7 KiB | 36.9, 13.3 KiB (`ss -ti`) |
| Bytes that nodes send | 34, 11.3 KiB | 32.4, 11.8 KiB |
| Disk bytes | 48, 16 KiB | 52, 17 KiB |
| System calls | Near 0: one read and one write per link and batch | 2.2 at 7,000 sends/s, 1.6 at 15,000 (`perf stat`, busy machine) |

So at 2 KiB the goal is below the floor. Padding to cells adds half, and every stored byte is encrypted or decrypted about
twelve times across the nodes, where Valkey encrypts nothing. At 512 B the goal is just above the floor. The nodes are 3.1 to 3.7 times
above it, which is also short of the aim of 2.

## Where the rest goes

The bytes are at the floor, and the CPU is not. A release build on a busy machine, in µs per send. It predates the
store's direct writes, and leaves out page faults and channels that hedged requests opened.

| | 512 B, 10,000 sends/s | 2 KiB, 7,000 sends/s |
|---|---|---|
| The store's tables, on the node's thread | 15 | 34 |
| The store's threads: log, flush, merge | 18 | 51 |
| Kernel on the node's thread: TCP and wake-ups | 13 | 31 |
| AES-GCM for TLS and channels | 10 | 16 |
| `memmove` | 6 | 15 |
| Coordinator, replica, subscriptions, session | 13 | 16 |
| Allocator and reference counts | 9 | 13 |
| Encoding and decoding | 6 | 9 |
| rustls, Tokio and the rest | 8 | 12 |

No symbol but `memmove` exceeds 5%. The floor leaves out what this VM charges most for, measured here:

| | Cost |
|---|---|
| A cache miss that depends on the previous one | 200 to 550 ns, where the floor assumes 100 |
| The same among independent misses | 13 to 24 ns |
| Copying 1 KiB to memory that is not cached | 60 to 270 ns, against 18. A cell is copied over ten times between the sockets and the disk. |
| One AES-GCM call, before its first byte; expanding a key | 200 ns; 240 ns |

A send is also 46 messages: 4 requests, 12 writes, 12 votes, 4 responses, 2.8 pushes, 2.8 acks and 8.4 removals.

## Changes

| Change | Effect by itself |
|---|---|
| X25519 from aws-lc for opening channels, without recomputing the public key | A send on new channels, default threads, three alternating runs: 743, 826, 792 µs before, and 574, 568, 488 after. |
| One thread per node instead of one per CPU | 512 B at 20,000 sends/s: 175 µs against 121 to 126. 2 KiB at 12,000: 353 to 374 against 227 to 252. New channels: 488 to 574 against 336. Different VMs, not alternating. The default stays, because it reaches higher rates. |
| `batch_interval_us` of 1,000, 4,000 and 10,000 | 512 B at 25,000 sends/s, one run each: 124, 121 and 116 µs, with a p99 of 42, 130 and 311 ms. |
| A gateway link yields after 1 ms | Not timed. Opening 70,000 subscriptions on a loaded machine had caused 94,000 failures, which opened yet more channels. The driver's setup was paced at the same time. |

The comparison ran with 4,000, on the wrong guess that longer batches would save much. The third row says that the
default of 1,000 costs the same and holds a higher rate.

A first series ran with default threads by mistake: a `sed` deletion skipped the line that inserted the settings. The
sign was that the batch interval changed nothing.

### Cache misses, copies and threads

Runs on an idle VM, unless a row says otherwise. The host's speed varied by up to 13% between such runs, as the gateway's
CPU shows, so a smaller gain cannot be seen in one run.

| Change | Effect by itself |
|---|---|
| Windows of 32 inputs with a prefetch pass; flat tables of subscriptions, pending writes and channels; cells that are slices of their buffer. They landed together. | One run each. 512 B at 20,000 sends/s: 121 µs before and 102 after. 2 KiB at 10,000: 240 and 240, while the gateway's CPU rose by 10%. Reference mix: 300 and 276. A cached channel takes 80 bytes instead of 700. |
| [Links on the node's thread](../decisions/node-threads.md#links-on-the-nodes-thread) | Reference mix: 276 µs with a pool and 192 without. None in this comparison, which has one thread. |
| Links yield after a large message | 2 KiB at 12,000, two runs: a p99 of 44 and 44 ms against 55 and 68, at equal CPU. Only gateway links kept it, because peer links must stay ahead under overload. That half was not timed by itself. |
| All of these and the store's changes, three alternating runs | 512 B: 120, 121 and 120 µs at 20,480 sends/s before; 100, 89 and 91 at 26,880 to 33,600 after. 2 KiB: 246, 263 and 270 at 11,000 before; 212, 218 and 224 at 15,200 after. The higher rate is part of the gain. |

Tried and dropped; the code was not kept. Each ran twice at 2 KiB and 12,000 sends/s, the last three on top of the inline vectors.

| Change | µs per send | Relative to the gateway's CPU |
|---|---|---|
| None | 185, 206 | 2.50, 2.38 |
| Inline vectors for the cells and IDs of peer messages | 232, 205 | 2.47, 2.47 |
| Prefetching 4 KiB ahead in the send and log buffers | 200, 222 | 2.57, 2.43 |
| TLS writes of 512 KiB and reads of 256 KiB, instead of 64 | 218, 214 | 2.40, 2.47 |
| A commit every 8 ms instead of 4; the p99 rose to 72 and 103 ms | 221, 217 | 2.44, 2.38 |

| Change, side by side on a busy machine | Result |
|---|---|
| jemalloc instead of mimalloc, whose free lists miss the cache | 150 µs against 156, with 16% more resident memory |
| Fat LTO and one codegen unit | 190 µs against 202, and a build of 6 minutes instead of 3. [Adopted later](../decisions/slots-seals-tokens.md#cpu-on-the-reference-mix). |

Rejected on paper:

- **One message and one vote per batch.** Frames already share TLS records and system calls. What remains is about 3 µs
  per send.
- **No TLS for sealed payloads.** Equal ciphertext on two links would let an observer follow a request from gateway to
  replica. It would save about 3 µs at 512 B and 10 at 2 KiB.
- **Several replication threads.** With links in the pool, a node saturates its share of the 6 CPUs first.

The wrong guesses were that a few cache misses per request explained the gap, and that an idle VM would be much faster
than the busy one. At 2 KiB the store and the kernel take over half, and both follow bytes.

## Every run of the comparison

Offered rate, then p99 in ms and server CPU in µs per send. Runs of 12 s; a p99 above 100 fails. Round 1 hit its time
limit of 330 s after Valkey's failure at 2 KiB.

| System | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Sorrel 512 B, 42,000 | 3,867, 88 | 3,492, 95 | 2,267, 90 |
| 33,600 | 328, 101 | 78, 89 | 79, 91 |
| 26,880 | 55, 100 | | |
| New channels, 10,000 | 93, 261 | 104, 267 | 106, 256 |
| 8,000 | | 68, 278 | 66, 262 |
| Valkey, 70,000 | 85, 67 | 57, 65 | 45, 59 |
| PostgreSQL, 40,000 | 79, 105 | 40, 90 | 39, 88 |
| Sorrel 2 KiB, 19,000 | 2,441, 223 | 3,205, 218 | 2,566, 214 |
| 15,200 | 88, 212 | 80, 218 | 76, 224 |
| New channels, 7,500 | | 85, 378 | 122, 396 |
| 6,000 | | | 62, 375 |
| Valkey, 28,000 | 925, 151 | 39, 120 | 50, 133 |
| PostgreSQL, 13,000 | | 40, 180 | 37, 188 |

NATS JetStream 2.10.27, from Debian 13, ran once per size: 5,740 µs per send at 500 sends/s of 512 B, and 8,170 at 250 of
2 KiB. Both failed although their p99 was below 40 ms; a run on a busy machine ended with more messages stored than expected.
That release does not represent NATS: a prior measurement of 2.15 with the same driver gave 920 µs at 2 KiB.
