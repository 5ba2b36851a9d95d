# The measurements of release 0.1.0

The full record behind [the performance page](../../docs/performance.md): commits, host load, variants, and the goals that were missed.

Unless a section says otherwise, the figures on this page come from an otherwise idle VM with 32 vCPUs of an AMD EPYC and one ext4 virtual disk,
over loopback, with real TLS and fsync.

## Eight million devices

Thirty nodes carried `workloads/scale.toml` in one run of 16 minutes **without a violation**: 26,209,136 sends, and all
114,789,349 copies received once and in order. The storm meets its limits. **The peak misses the 50 ms for p99 confirm, at
72 ms**, on a network whose own round trip had a p99 of 32 ms.

| | |
|---|---|
| Command | [`sorrel-sim host`](../../crates/sorrel-sim/README.md#several-machines) on each machine, with `commit_interval_us = 1000` on the nodes and one thread per gateway |
| Relay | 30 VMs of 8 vCPUs (AMD EPYC), one node each, 3 replicas |
| Load | 60 more, each with 4 gateways and 4 generators. Devices reach the gateways over loopback. |
| Network | Tunnels in user space, one thread per VM. VMs differ up to twofold in speed, and some lose a fifth of their CPU time to other tenants. |
| Simulated devices | 8,000,000, with the real protocol and cryptography. They [enrolled in process](../../crates/sorrel-sim/README.md#several-machines), so all channels began cold. |
| Connected at once | 3,731,000, each over its own TLS connection. The others connected during the drain. |
| Extrapolated | None |
| Report | [scale/report.json](scale/report.json), with only the plotted keys of each window |

### Peak, kill and pause

The schedule makes 40,000 sends/s for 180 s. A third of them come from offline devices, whose outboxes were empty at the
start, so **the relay confirmed 27,800 sends/s** in this time. Only the step of 60,000 in the [ramp](#ramp) has 40,000 from online devices.

| ms | Limit | p50 | p99 | p99.9 | Samples |
|---|---|---|---|---|---|
| Confirm, blobs up to 24 KB | 50 | 29 | **72** | 100 | 4,802,557 |
| Delivery, blobs up to 24 KB | 100 | 18 | **51** | 98 | 9,636,867 |
| Confirm, larger blobs up to 1 MiB | | 77 | 762 | 1,638 | 4,925 |
| Delivery, larger blobs | | 123 | 1,491 | 1,745 | 9,765 |
| TCP round trip between two nodes, during the run | | 6.8 | 32 | | |

| p99 in 5-second windows, ms | Confirm | Delivery |
|---|---|---|
| In which a node is killed | 248 | 174 |
| The next five; it restarts after 15 s | 73 to 103 | 51 to 69 |
| In which another is paused | 258 | 212 |
| The next five; it resumes after 15 s | 62 to 82 | 43 to 54 |

![Latency while a node is killed and another is paused](scale/node-kill.svg)

| Cost at the peak, per scheduled send | Nodes | Gateways | Both |
|---|---|---|---|
| CPU, µs | 944 | 738 | 1,682 |
| Sends per CPU-second | 1,059 | 1,355 | 595 |
| Busy cores | 38 of 240 | 30 | 67 |
| Memory | 0.7 GB per node | 12.8 KB per connection | |

The load is 167 sends/s per core of the relay tier, or 56 per core of all 90 machines. The CPU figures leave out the
tunnels. They include 124,000 pings and 1,550 reconnections per second, and are far above those of
[one machine](#reference-mix), because a link here carries only one or two frames per packet.

### What limits the peak

The links do. These runs of 40 s keep the 30 nodes and the 40,000 sends/s, but have **1,000,000 simulated devices**, 468,000 of them
connected, on 30 load machines. They ran once each, on the same VMs, without a drain.

| Variant | Confirm p50, p99, ms | Delivery p99, ms | Round trip p99, ms | Packets/s, and MB/s in, per node | Sends per CPU-second |
|---|---|---|---|---|---|
| 240 gateways, as above | 25, 58 | 47 | 27 | 29,600, 49 | 750 |
| **Smaller blobs**, 64 to 800 bytes | 19, 42 | 33 | 14 | 27,900, 19 | 928 |
| 30 gateways | 19, 43 | 32 | 14 | 21,600, 48 | 1,142 |
| 240 gateways, `--pod-size 6` | 32, 63 | 46 | 14 | 19,600, 57 | 834 |

The full population needed 240 gateways because a process on these VMs can open only 20,000 files.

### Reconnect storm

All nodes and gateways were killed for 10 s, and the nodes' page caches dropped. Then 3,731,000 devices reconnected within
300 s. Of these, 2,200,841 had a backlog and a blob that was uploaded but never confirmed.

| | Limit | Measured |
|---|---|---|
| Catch-up from the first connection attempt, p99 | 10 s | 0.10 s (p99.9 1.4 s, longest 114 s) |
| For the 2,200,841, until that blob is also `sent`, p99 | 10 s | 0.14 s |
| Sends/s by online devices | 4,630 | 4,828 on average, rising from 0 to 9,500; 14,500 with those of offline devices |
| Their p99 confirm | 250 ms | 79 ms; 1.3 s in the first 5 s, then at most 107 ms per window |
| Duplicates that reached an app | 0 | 0 |
| Uploaded cells, against the distinct ones that the nodes stored | | 68.6 against 57.6 million: 1.19 |
| Uploaded bytes, against 1 KiB per distinct cell | 1.5 | 1.31 |

The nodes discarded the repeated cells before their stores, as `duplicate_cells_total` counted. On one machine,
`workloads/storm.toml` uploads 1.12 times the bytes of the same run with `--skip-outages`, and ends with 1.01 times the stored cells.

![Latency during the reconnect storm](scale/storm.svg)

```sh
sorrel-sim plot journal/measurements/scale/report.json --from 150 --to 260 --output journal/measurements/scale/node-kill.svg \
    --title "30 nodes at 40,000 sends/s: a node is killed for 15 s, another paused for 15 s"
sorrel-sim plot journal/measurements/scale/report.json --from 260 --to 670 --output journal/measurements/scale/storm.svg \
    --title "3.7 million devices reconnect after a cold restart"
```

### Ramp

Each step lasts 15 s. **Queues start to grow at 100,000 sends/s**, while the nodes use 2.5 of their 8 cores and
each tunnel's thread is 86% busy. After the last step the relay recovered unaided.

| Scheduled sends/s | Confirmed/s | Confirm p50, p99, ms | Delivery p99, ms | Round trip p50, p99, ms | MB/s into a node |
|---|---|---|---|---|---|
| 40,000 | 27,800 | 29, 72 | 51 | 7, 32 | 51 |
| 60,000 | 42,600 | 64, 195 | 160 | 17, 68 | 81 |
| 80,000 | 56,400 | 133, 375 | 397 | 25, 115 | 108 |
| 100,000 | 68,000 | 360, 1,884 | 2,638 | 41, 295 | 141 |
| 140,000 | 75,700 | 1,671, 36,438 | 40,632 | 91, 792 | 159 |
| 200,000 | 90,700 | 5,276, 29,360 | 33,554 | 103, 1,336 | 171 |

[scale-run.md](scale-run.md) has the earlier attempts.

## Reference mix

Three nodes and two gateways serve 16,000 simulated devices, each with its own connection. They hold p99 confirm ≤ 50 ms and
p99 delivery ≤ 100 ms at **17,809 sends/s, or about 2,900 per core**. A quarter of those sends wait in the outboxes of offline
devices, so 13,300 per second are confirmed during the 30 s of the peak.

```sh
sorrel-sim run workloads/reference.toml --dir DIR --report FILE --rate-scale 4.5
```

| Alternating runs, none with a violation | Commit `8d532b4`, 7 runs | Baseline, commit `43b37f7`, 3 runs |
|---|---|---|
| Sends/s | 17,809 | 1,174 |
| p99 confirm | 27 to 31 ms | 39 to 53 ms, so one run failed |
| p99 delivery | 16 to 17 ms | 31 to 43 ms |
| Longest confirm | 746 ms | 178 ms |
| Node CPU per send | 237 to 257 µs | 1,613 to 1,877 µs |
| Gateway CPU per send | 93 to 101 µs | 293 to 355 µs |
| Sends/s per core, nodes and gateways | 2,796 to 3,034 | 448 to 525 |
| Disk bytes written per send, all replicas | 48 to 49 KB | 51 to 52 KB |

- **Higher rates are unreliable.** 19,789 and 21,755 sends/s each held in one run of two, and 23,700 failed. In two of those three
  failures a backlog grew, and p99 delivery reached 11 to 14 s. The goal of 40,000 sends/s on one machine is not met.
- **The rate needs a quiet host.** Commit `36745fa` held it in two runs of four, at 2,726 and 3,093 sends/s per core. In the other two the vCPUs
  waited 175 and 244 s for the host, and p99 confirm was 2.1 and 0.5 s.
- **The CPU per send is 4.1 to 4.5 times a floor of 80 µs**, computed on paper. The goal of 2 times is not met.
- The limits are judged over the whole peak. In its first 5 s, after the rate rises eightfold from the warm-up, p99 confirm was 26 to 97 ms.

[baseline.md](baseline.md#the-final-data-path) lists every run and derives the floor.

## While a node fails

The reference mix runs at 7,900 sends/s, on a build without LTO and beside a few cores of other work. Each row has three
runs, all without a violation.

```sh
sorrel-sim run workloads/node-kill.toml --dir DIR --report FILE --rate-scale 2    # or node-pause.toml
```

| 5-second window in which the node | p99 confirm, ms | p99 delivery, ms |
|---|---|---|
| is killed | 16, 22, 23 | 10, 15, 14 |
| restarts | 29, 31, 44 | 18, 19, 20 |
| is paused | **63, 78, 54** | 63, 66, 50 |
| resumes | 47, 30, 41 | 19, 20, 18 |
| The other windows | 24 to 58 | 7 to 40 |

The window of a pause exceeds the 50 ms for p99 confirm, because a write to the silent node waits for its hedge. Over the
whole 30 s, every run held both limits. The longest confirmation of a run took 0.9 to 3.0 s.

## Overload

```sh
taskset -c 0-9 benchmarks/overload -- --relay-cpus 0 --gateway-cpus 2-3 --gateways 2
```

Three nodes share one CPU and serve 36,000 devices, 17,000 of them online. *Capacity* is the highest step of a ramp
with a median confirmation within 100 ms: 3,543 and 4,217 sends/s in two runs, at a load average of 50 to 180.
*Goodput* is confirmed sends per second during the overload, as a share of that step's. In the storms, apps keep
sending at the capacity, and the whole relay restarts first. Neither run had a violation.

| Load | Goodput | Cells uploaded | Blobs received | Recovery, s | p99 catch-up, s | Peak MiB: nodes; gateways |
|---|---|---|---|---|---|---|
| The capacity | 100% | 100% | 100% | | | 1,042, 1,133; 326, 286 |
| Three times that, for 20 s | 184%, 196% | 157%, 195% | 140%, 163% | 35, 15 | 12, 25 | 1,277, 1,544; 540, 522 |
| Storm in 30 s: 190 devices/s per node | 108%, 112% | 97%, 109% | 95%, 91% | 20, 15 | 11, 14 | 1,133, 1,447; 435, 302 |
| Storm in 2.5 s: 2,200 devices/s per node | 122%, 86% | 106%, 84% | 113%, 56% | 15, 45 | 38, 70 | 1,189, 1,359; 404, 297 |

Goodput exceeds 100% because waiting blobs share requests. Recovery is the time until a window's p99 confirm is within
250 ms again, at a quarter of the capacity. The first run predates the present [window signal](../../docs/gateway.md#overload).
Per CPU, the 30-second storm is twice that of 2 million devices on 30 nodes of 8 cores in 30 s.

In `workloads/long-outage.toml` all nodes are down for ten minutes while the gateway stays up. Its 1,000 devices made 40
failed requests each, one per 15 s, and had every blob 60 s after the restart.

## Thirty minutes of faults

Five nodes ran on five VMs of 2 vCPUs, and two more VMs each ran a gateway and half of `workloads/soak.toml`, with
[`--relay` and `--partition`](../../crates/sorrel-sim/README.md#against-a-running-cluster). A random fault began about every 18 s.

| | Count |
|---|---|
| Kills, pauses | 18, 8 |
| Power losses that drop unsynced writes: of one node, of all five | 13, 5 |
| Partitions: one node isolated, the same one way only, two nodes against three | 21, 13, 10 |
| Wiped disks, each while the cluster was healthy | 11 |
| Devices, sends, copies | 8,000, 896,005, 3,167,502 |
| **Violations** | **0** |

Nobody intervened, and the cluster ended healthy with no stored cell. The median confirmation took 16 ms. The p99 was 8 to
9 s and the longest 30 s, in a run in which some faults leave shards without a majority. Senders stayed on, so replay
could hide a loss at the relay; the [relay simulator](../../docs/testing.md#simulators) has no replay.

## Against other replicated stores

**A relay node needs 1.4 to 1.8 times the CPU per send of Valkey**, the most efficient peer. The command's `ratio` is
0.55 to 0.59, against a goal of 2. Valkey has no TLS, no encryption at rest and no padding, and keeps every copy in memory.

```sh
PREFAULT_GIB=10 benchmarks/compare-peers --seconds 12
```

A send is 4 copies on 3 replicas, confirmed after a majority's fsync, and 70% of the copies are read and removed.
The servers share 6 CPUs. [benchmarks/peers](../../benchmarks/peers/README.md) has the method. The table shows the
alternating runs that held p99 ≤ 100 ms. Sorrel's rates are the highest that did, in steps of 20%. The peers were offered no
higher rate than shown.

| Copy | System | Runs | Sends/s | p99, ms | Server CPU per send, µs | Gateway CPU, µs |
|---|---|---|---|---|---|---|
| 512 B | Sorrel, warm channels | 3 | 26,880 to 33,600 | 55 to 79 | 89 to 100 | 44 to 46 |
| | Sorrel, a new channel per request | 3 | 8,000 to 10,000 | 66 to 93 | 261 to 278 | 75 to 82 |
| | Valkey 9 | 3 | 70,000 | 45 to 85 | 59 to 67 | |
| | PostgreSQL 18 | 3 | 40,000 | 39 to 79 | 88 to 105 | |
| 2 KiB | Sorrel, warm channels | 3 | 15,200 | 76 to 88 | 212 to 224 | 88 to 93 |
| | Sorrel, a new channel per request | 2 | 6,000 to 7,500 | 62 to 85 | 375 to 378 | 113 to 122 |
| | Valkey 9 | 2 | 28,000 | 39 to 50 | 120 to 133 | |
| | PostgreSQL 18 | 2 | 13,000 | 37 to 40 | 180 to 188 | |

In those runs each node has one thread besides those of its store, and that thread limits the rate. With three
(`NODE_THREADS=3 NODE_BATCH_INTERVAL_US=1000`), the 6 CPUs nearly do. One run each:

| Copy | Sends/s | p99, ms | Node CPU per send, µs | Next rate: p99, CPUs in use |
|---|---|---|---|---|
| 512 B | 44,000 | 70 | 104 | 50,000: 172 ms, 5.2 |
| 2 KiB | 20,000 | 81 | 248 | 23,000: 647 ms, 5.7 |

NATS JetStream 2.10.27 with `sync_interval: always` passed no run, and needed over 5,000 µs per send.
[send-roofline.md](send-roofline.md) has the hardware limit, the cause of the gap and every run.

## Devices

```sh
cargo bench -p sorrel --bench device    # --blobs 300x70KB --group-size 7 for other cases
```

Milliseconds through the Rust API / the command line, as medians of three alternating runs against three nodes. **The machine was
busy** (load average about 110), and the relay shared its disk. The slowest run of a case was usually within 1.5 times its median, and at worst
5 times, apart from the repairs below.

| Blobs | Group | Send | Drain | Release | Repair | Join |
|---|---|---|---|---|---|---|
| 1 of 64 B | 2 | 5 / 44 | 23 / 33 | never | 35 / 47 | 110 / 180 |
|  | 3 | 7 / 40 | 21 / 36 | 28 / 36 | 20 / 330 | 85 / 160 |
|  | 50 | 12 / 93 | 41 / 94 | 50 / 55 | 38 / 94 | 140 / 210 |
| 10,000 of 64 B | 2 | 520 / 580 | 310 / 360 | never | 250 / 330 | 1,100 / 1,200 |
|  | 3 | 660 / 790 | 320 / 390 | 110 / 120 | 320 / 640 | 1,600 / 2,100 |
|  | 50 | 10,400 / 9,700 | 340 / 340 | 1,500 / 1,400 | 270 / 370 | 1,500 / 1,400 |
| 1 of 16 MiB | 2 | 480 / 660 | 500 / 530 | never | 630 / 710 | 1,300 / 2,000 |
|  | 3 | 550 / 580 | 600 / 460 | 80 / 87 | 590 / 600 | 4,100 / 2,600 |
|  | 50 | 11,600 / 11,700 | 540 / 490 | 890 / 760 | 700 / 590 | 2,500 / 2,400 |

- Send lasts until the last blob is `sent`. Through the API it is the only step that excludes opening and connecting.
- Drain, repair and join include reading the inbox. Join is `link`, `add` and receiving the blobs as history from their only holder,
  who uploads them as ordinary copies. Its last six rows ran at a load average of 180, those of larger groups once each.
- Release covers every recipient but one. A pair never releases, and its repair follows a restore from a backup.
- A repair takes 300 ms longer if the device first asks a holder that is offline.
- Peak memory is 19 to 52 MiB with tiny blobs. It is 83 to 107 MiB per device while a 16 MiB blob is sent or received, in a group of any size.
- Ten times the blobs, of 64 B, 3,000 B or 16 MiB, take 4 to 14 times the CPU time (19 in one of four drains of 64 B blobs) and at most 1.6 times the memory. That check had no join of this kind.

[device-speed.md](device-speed.md) has the floor of each case.

| Case, at a load average of about 100 | Result | Command |
|---|---|---|
| A sleeper missed 110,000 blobs (236 MiB), all evicted, and their author is destroyed | Complete in 12 to 18 s over three runs; downloads 1.17 times the missing bytes; peak memory 55 MiB | `cargo bench -p sorrel --bench repair` |
| The same with 1,100,000 blobs, one run of an earlier build that took 20 to 25 s for 110,000 | 215 s; 1.21 times; 55 MiB | `cargo bench -p sorrel --bench repair -- --blob-count 1100000` |
| 16 MiB at 0.5 Mbit/s with a disconnect every 30 s | Sent in 302 s; uploads 1.11 times its size | `cargo bench -p sorrel --bench slow_link` |

## Kotlin and Python

```sh
benchmarks/compare-bindings --run-count 5
```

The three languages run alternately, in fresh processes, against three nodes. These are medians of five runs at a load average
of about 40. Send lasts until the last blob is `sent`. Drain is `sync_once` and reading the whole inbox.

| Blobs | Step | Rust | Kotlin / Rust | Python / Rust |
|---|---|---|---|---|
| 1,000 of 512 B, one `send` at a time | Send | 1.47 s | 1.41 | 1.29 |
|  | Drain | 0.05 s | 1.00 | 0.95 |
| 20,000 of 512 B, 256 concurrent `send`s | Send | 1.09 s | 1.57 | 1.41 |
|  | Drain | 1.00 s | 1.04 | 1.15 |
| 20,000 of 512 B, `send_batch` of 256 | Send | 1.11 s | 1.26 | 1.13 |
|  | Drain | 0.68 s | 1.30 | 1.67 |
| 32 of 1 MiB, one `send` at a time | Send | 0.75 s | 0.96 | 0.81 |
|  | Drain | 1.19 s | 1.77 | 1.66 |

The drain of 1 MiB blobs took between 1.0 and 2.4 s with the load on the disk. Reading alone takes 1.0 to 2.2 times
Rust's time in Python, and 1.7 to 2.4 times in Kotlin. A JVM's first 1,000 entries take 16 ms, against 3 ms in Rust.

## Cluster size

A thousand machines carried 40,000 sends/s **without a violation**, while nodes were killed, paused and partitioned:
13,584,612 sends, and all 58,394,606 copies received once and in order. They kept **91% of the sends per CPU-second** of 30
machines. **They were saturated, and far from the latency limits.**

| | |
|---|---|
| Command | [`scripts/colocated-run`](../../docs/large-clusters.md#a-load-test-on-many-machines) with `BATCH_US=5000`; one run of each size, on commit `f8f7e50` without LTO |
| Each machine | A node, a gateway and 8,000 simulated devices, 3,730 of them connected, at 40 sends/s on average |
| CPUs | One vCPU (AMD EPYC). Of the 1,000 machines, the nine with the busiest groups had 2 to 8. |
| Network | Tunnels in user space. VMs differ up to twofold in speed. |
| Report | [scale/report-1000.json](scale/report-1000.json), with only the plotted keys of each window |

| Machines | 30 | 100 | 1,000 |
|---|---|---|---|
| [Pods](../../docs/large-clusters.md) | 1 | 4 | 32 |
| **In 120 s without faults** | | | |
| Sends/s | 1,210 | 3,998 | 40,014 |
| Confirmed/s; the rest wait on offline devices | 830 | 2,745 | 27,491 |
| Sends per CPU-second of nodes and gateways | 228 | 218 | 207 |
| Confirm p50, p99, ms | 35, 242 | 79, 498 | 230, 1,212 |
| Delivery p50, p99, ms | 28, 313 | 61, 725 | 165, 1,303 |
| The generator's own lag, p99, ms | 40 | 77 | 132 |
| Peer messages per node and second, median | 903 | 1,258 | 1,929 |
| Peer links of a node: median, most | 29, 29 | 28, 29 | 64, 100 |
| **Idle, with the devices connected** | | | |
| Peer links of a node: median, most | 19, 25 | 28, 31 | 63, 66 |
| All its sockets: median, most | 55, 63 | 59, 73 | 101, 112 |
| Its control messages/s and bytes/s, median | 19, 726 | 36, 963 | 144, 2,389 |
| **Control** | | | |
| Fullest node / mean shards | 1.02 | 1.04 | 1.06 |
| `cluster form`, and `cluster status` under load, s | 2, 0.3 | 4, 1.0 | 20, 1.5 |
| A map change under load, from the first node to the last, s | | 0.09 | 0.8 to 1.2 (four changes) |

On the median machine of the 1,000, the network's tunnel took 34% of the CPU, other tenants 21%, the node 15%, the generator 11% and the gateway 5%.
That sets the latencies. Saturation also batches work, so idle machines may keep less than 91%. Links and control traffic grow with the
number of pods, faster than the logarithm of the size, up to a [fixed bound](../../docs/large-clusters.md#links).

| Phase on 1,000 machines | Confirmed/s | Confirm p50, p99, s | Delivery p99, s |
|---|---|---|---|
| 10 nodes killed for 15 s | 28,385 | 0.31, 1.7 | 1.9 |
| 10 nodes paused for 15 s | 28,444 | 0.33, 1.6 | 2.0 |
| All 5 Raft voters paused for 30 s | 29,210 | 0.30, 1.4 | 1.6 |
| 30 machines cut off for about 28 s, with their devices | 29,321 | 0.43, 23 | 19 |
| From 25 s after that, while a node is drained | 29,786 | 0.41, 3.8 | 2.9 |

A few overloaded nodes stayed behind until the load ended, and the longest confirmation took 231 s. The cluster then became healthy unaided.
[pods.md](../decisions/pods.md) has those findings, and the comparison with a flat mesh.

## Components

| Command | On 0.1.0 |
|---|---|
| `cargo run --release -p sorrel-store --example footprint` | A million mailboxes took 276 MiB, and restarted in 241 ms. |
| `cargo bench -p sorrel --bench gateway`, one run | An idle connection took 9.4 to 12.2 KiB, and connecting 481 µs of CPU. |
| `sorrel-sim measure-repair` | A restarted replica needed 0.5 KB if it missed nothing, and 1.6 to 1.7 MB for 1 MB of cells in separate mailboxes, with 10,000 or 100,000 cells stored. |
