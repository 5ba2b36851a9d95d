# The node's data path: one event loop, sparse ticks and a faster cipher

**Goal:** half of a9c595e3's CPU per send. **Result: 2.3 to 2.4 times the efficiency on 30 nodes, and 1.3 times on three, which misses it.**
CPU is µs per confirmed send of nodes and gateways, on a quiet VM with 32 Zen 3 vCPUs and one disk.

## Final result

4c84c05b against a9c595e3, alternating, with new seeds, default settings and fat LTO, and without a violation. The host was noisy: the vCPUs waited 23 to 451 s per run.

| Workload | Build | CPU | Confirm p50; p99, ms | Delivery p99, ms |
|---|---|---|---|---|
| 3 nodes, 7,000/s | a9c595e3 | 470, 577, 478 | 16 to 18; 99, 53, 44 | 73, 35, 26 |
| | Now | 353, 437, 390 | 16 to 18; 44, 57, 46 | 28, 38, 30 |
| 30 nodes, 5,000/s | a9c595e3, once | 2,372 | 23; 131 | 67 |
| | Now | 1,012, 1,190, 1,020 | 14 to 15; 41, 55, 25 | 23, 31, 19 |

The three-node pairs give 1.33, 1.32 and 1.23. **So the changes since the first result, which I estimated at 7%, show no gain.** [Link threads](link-threads.md) may have taken it, in bursts.

**Capacity**, with three nodes and a gateway on four CPUs, at two fixed rates per run for 10 s, without a drain. a9c595e3 held 4,435, 3,727 and 3,733 sends/s, and failed at 5,308,
4,523 and 4,520. This build held 6,694 and 6,749 and failed at about 8,100. In the second run it failed at 5,639, with a p99 of 61 ms. That is 1.5, less, and 1.8.

**Valkey is not passed.** One run of 8 s per cell, in sends/s and µs of the servers, without Sorrel's gateway:

| Size | Sorrel | Valkey | Ratio, against a goal of 1.3 |
|---|---|---|---|
| 512 B | 26,880; 113 | 70,000; 63 | 0.56 |
| 2 KiB | 15,200; 202 | 22,400; 136 | 0.67 |

At 512 B that is worse than the earlier 0.74. Link threads cost about a tenth at that load, and the rest is not explained.

### Final profile

Three nodes at 2,200 sends/s, which was an overload on that busy machine, without LTO and on tmpfs. So it overstates the gateway and merges. The [roofline](#roofline-and-profile-three-nodes) is unchanged.

| Share of all CPU | Cause | What was tried or considered |
|---|---|---|
| 23% | Kernel, on the threads with sockets. Over half is the gateways' sends. | Longer ticks saved at most 8%. Fewer packets to devices and io_uring gained nothing in a prototype. |
| 21% | The store's threads: merges, flushes and the log | The log is now sealed in place, which saved about 5 µs. |
| 13% | The replication core, its tables and library code. No symbol exceeds 1%. | Prefetching across links. Borrowed views of writes were not built. |
| 8% | The store, on the node's thread | Tag bytes gained nothing measurable. The log as the memory tier was not built. |
| 7% | Copies on the nodes' and gateways' threads, a quarter of them inside rustls | rustls 0.24 is not released. |
| 7% | AES-GCM for TLS and channels | The nonce of a push, below |
| 7% | The gateway's router, TLS and tables | |
| 6% | Allocation and encoding | |
| 2% | X25519 and Ed25519 | The cache keeps 917,000 channels. |

## First result

Three alternating pairs, with new seeds, default settings, thin LTO in both builds, and no violation. The build is 6b2fdacb, and so includes the
changes of the gateway, the core and the store.

| Workload | Build | CPU | Confirm p50; p99; worst window, ms | Delivery p99, ms | Disk KB |
|---|---|---|---|---|---|
| 30 nodes, 5,000/s | a9c595e3 | 2,592, 2,589, 2,612 | 17 to 18; 71 to 87; 86 to 122 | 23 to 26 | 108 to 113 |
| | Now | 1,085, 1,095, 1,058 | 14; 22; 23 to 24 | 39 | 76 to 80 |
| 3 nodes, 7,000/s | a9c595e3 | 563, 526, 532 | 17; 31 to 36; 38 to 70 | 23 to 28 | 70 to 75 |
| | Now | 402, 413, 401 | 16; 29 to 31; 32 to 35 | 24 to 25 | 64 to 68 |

One coarse `find-capacity` with nodes and gateway on four CPUs, and trials of 7 s: 6,870 sends/s hold and 8,177 do not. a9c595e3 held 4,152 in one of two trials.

**`compare-peers` had regressed** from 21,500 to 13,800 sends/s at 512 B. The cause was the gateway's [bulk window](../measurements/busy-neighbors.md), not the node. The driver's setup counted as
light senders, and the usual latency was that of an idle node, whose tick load triples. So every write was paced: at 21,500 sends/s a run confirmed 15,000 sends in all, and 180,000 without the window.

## Each step

Single runs of 22 s on 30 nodes. Rows compare only within a series; the first had no LTO and two fsyncs per commit.

| Series | Variant | Nodes + gateways | Confirm p50, p99, ms |
|---|---|---|---|
| 1 | The event loop (97f47db6), tick of 1 ms | 2,168 + 298 | 15, 52 |
| | 3 ms; 5 ms | 1,808 + 274; 1,449 + 256 | 16, 50; 20, 65 |
| | 5 ms, pushes and removals deferred | 1,450 + 242 | 20, 63 |
| | and one coordinator per gateway | 1,282 + 226 | 20, 73 |
| 2 | a9c595e3 | 2,353 + 300 | 19, 62 |
| | Both event loops, one fsync, tick of 1 ms | 2,030 + 244 | 12, 24 |
| | 4 ms | 1,264 + 191 | 16, 24 |
| | 4 ms with one wake-up (f206f326); without deferral | 1,166 + 193; 1,126 + 199 | 19, 29; 19, 28 |
| | 5 ms and one coordinator per gateway (kept) | 888 + 147 | 14, 23 |

- **The event loop** has no timed pair of its own. It removed system calls, and no instructions.
- **One wake-up per tick** lost: at equal CPU, a longer tick with two had the lower p99.
- **Deferral** saves 3 TCP segments per send, no measurable CPU, and costs 19 ms of delivery p99. With 90 gateways in `benchmarks/dilated-fleet` it saved 0.9 of 11.4 packets, and the
  delivery p99 was 35 ms against 15. CPU was 904 µs against 829 on a busy machine, in one run each. It was deleted, and eabf77fa has it.
- **The nonce of a push** came from a GMAC, and ring hashes associated data one block per call. That took 4.5% of the node's thread. A tag over a copy takes about 0.5%.
- **Longer ticks on three nodes** saved at most 8%, for a p99 above 50 ms.
- **ring's AES-GCM** seals 16 KiB in 2.3 µs and 1 KiB in 0.23, against 4.2 and 0.41 for AWS-LC, which uses VAES only with AVX-512. AES was 16% of the profile. It was not compared on AVX-512 or ARM.
- **The unbuffered API of rustls 0.23** still copies each record twice in each direction. Its gain is that an idle connection has no buffer.

| `benchmarks/count-work` | Instructions | Allocations | Copied KB | System calls |
|---|---|---|---|---|
| Nodes: a9c595e3; now | 315,000; 319,000 | 94; 75 | 374; 345 | 3.8; 2.6 |
| Nodes at 809e9712 | 307,000 | 73 | 318 | 2.6 |
| Gateways | 72,000; 51,000 | 30; 12 | 160; 109 | 6.6; 6.5 |

The nodes execute 303,000 instructions with 64 shards, and 337,000 with 2,048.

## Roofline and profile, three nodes

The profile precedes ring and the last changes of the core and the store, and totals 450 µs. The floor is an estimate from the same rows.

| Cause | Measured | Floor | Why |
|---|---|---|---|
| Kernel: sockets | 86 | 86 | 12 segments, mostly to and from devices |
| AES-GCM | 71 | 39 | At ring's rate |
| Kernel: log and runs | 42 | 25 | Without the creation and deletion of files |
| Copies | 35 | 15 | One per hop |
| Everything else | 216 | 50 | No symbol exceeds 2.3%. The floor is a prototype's, without failure handling. |

So the goal of about 265 µs is near the floor of 215. What remains is the core's and the store's representation of writes.

**Wrong guesses.** That longer ticks would save many packets on 30 nodes: with 870 links, most packets still had one message. That removing Tokio would matter on three.
