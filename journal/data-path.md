# The node's data path: one event loop, sparse ticks and a faster cipher

**Goal:** half of a9c595e3's CPU per send. **Result: 2.4 times the efficiency on 30 nodes, and 1.3 times on three, which misses it.**
CPU is µs per confirmed send of nodes and gateways, on a quiet VM with 32 Zen 3 vCPUs and one disk.

## Result

Three alternating pairs, with new seeds, default settings, thin LTO in both builds, and no violation. The build is 6b2fdacb, and so includes the
changes of the gateway, the core and the store.

| Workload | Build | CPU | Confirm p50; p99; worst window, ms | Delivery p99, ms | Disk KB |
|---|---|---|---|---|---|
| 30 nodes, 5,000/s | a9c595e3 | 2,592, 2,589, 2,612 | 17 to 18; 71 to 87; 86 to 122 | 23 to 26 | 108 to 113 |
| | Now | 1,085, 1,095, 1,058 | 14; 22; 23 to 24 | 39 | 76 to 80 |
| 3 nodes, 7,000/s | a9c595e3 | 563, 526, 532 | 17; 31 to 36; 38 to 70 | 23 to 28 | 70 to 75 |
| | Now | 402, 413, 401 | 16; 29 to 31; 32 to 35 | 24 to 25 | 64 to 68 |

One coarse `find-capacity` with nodes and gateway on four CPUs, and trials of 7 s: 6,870 sends/s hold and 8,177 do not. a9c595e3 held 4,152 in one of two trials.

**Open: `compare-peers` may have regressed.** At 512 B, Sorrel failed every rate from 42,000 down to 17,203 sends/s, and passed at 13,763 with 124 µs on the nodes.
[Earlier](send-roofline.md) it took 89 to 100 µs at higher rates. That run timed out before Valkey, had no run of a9c595e3, and is not diagnosed.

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
- **Deferral** saves 3 TCP segments per send, no measurable CPU, and costs 19 ms of delivery p99. It stays for clusters with many gateways, where a prototype gained 11%. That is not measured here.
- **Longer ticks on three nodes** saved at most 8%, for a p99 above 50 ms.
- **ring's AES-GCM** seals 16 KiB in 2.3 µs and 1 KiB in 0.23, against 4.2 and 0.41 for AWS-LC, which uses VAES only with AVX-512. AES was 16% of the profile. It was not compared on AVX-512 or ARM.
- **The unbuffered API of rustls 0.23** still copies each record twice in each direction. Its gain is that an idle connection has no buffer.

| `benchmarks/count-work` | Instructions | Allocations | Copied KB | System calls |
|---|---|---|---|---|
| Nodes: a9c595e3; now | 315,000; 319,000 | 94; 75 | 374; 345 | 3.8; 2.6 |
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
