# The roofline of one send on the relay nodes

**Goal.** Twice the sends per CPU-second of the best peer. **Result: half**, at both sizes.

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
| Half of Valkey's cost, which is the goal | | | 58 to 64 | 33 |
| Measured | | | 227 to 279 | 121 to 126 |

| Per send | Floor at 2 KiB, 512 B | Measured |
|---|---|---|
| Network bytes into and out of nodes, counted once | 47, 16 KiB | not measured |
| Disk bytes | 48, 16 KiB | 57 to 58, 22 KiB |
| System calls | Near 0: one read and one write per link and batch | About 1, from one overloaded run |

So at 2 KiB the goal is below the floor. Padding to cells adds half, and every stored byte is encrypted or decrypted about
twelve times across the nodes, where Valkey encrypts nothing. At 512 B the goal is just above the floor. The nodes are 3.3 to 4.7 times
above it, which is also short of the aim of 2.

## Where the rest goes

Profiles were possible only on a machine with a load average above 100, so they give shares, not times. No symbol
of a warm run exceeds 4%, apart from `memmove` at 7%. The largest are table probes: the store's (10%), the
subscription tables (5%), the channel cache (2%) and the allocator (6%). A request of one cell costs 10 µs per replica,
and each further cell about 5.

Not tried, in order of expected gain: one peer message and one vote per batch instead of per request; cells that stay
in the receive buffer until the log takes them; flat subscription tables with inline sets of unacked cells.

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

## Every run of the comparison

Rate, p99 in ms, and server CPU in µs per send. Runs of 12 s; a p99 above 100 fails. The first round ended early.

| System | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Sorrel 512 B, 32,000 | 434, 106 | 770, 107 | 140, 95 |
| 25,600 | 119, 114 | 117, 111 | 103, 107 |
| 20,480 | 62, 126 | 60, 121 | 71, 126 |
| Valkey 512 B, 70,000 | 56, 66 | 58, 65 | 133, 71 |
| 56,000 | | | 40, 65 |
| Sorrel 2 KiB, 15,000 | 789, 248 | 1,010, 253 | 252, 229 |
| 12,000 | 238, 278 | 67, 227 | 80, 252 |
| 9,600 | 68, 279 | | |
| Valkey 2 KiB, 28,000 | | 549, 125 | 41, 127 |
| 22,400 | | 37, 115 | |

NATS JetStream was not run, because no release with `sync_interval` could be installed. A prior measurement with the same
driver gave 920 µs per send at 2 KiB.
