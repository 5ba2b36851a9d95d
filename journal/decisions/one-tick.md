# One tick, and fewer gateway threads

## Problem

On 30 nodes the CPU per send follows packets, wake-ups and commits. A confirmation waited for nine timers: the gateway's
and the node's poll intervals, the spacing of peer writes, and the commit interval.

The spacing and the commit interval compensated for a defect. A link's writer called `yield_now` to collect frames, which
makes Tokio poll the sockets. On a busy thread each poll found input, whose output yielded again, so the thread ran many small
rounds instead of sleeping. The driver was the future of `block_on`, and waking that polls too.

## Design

- **Tick.** The driver is a spawned task, writers do not yield, and Tokio polls after 1,024 tasks instead of 61. The run queue
  then orders a tick: readers, the driver, sealing, writers, sleep. The log commits once per tick.
- **Length.** The largest of `batch_interval_us`; that value times the input rate over 10,000/s, up to threefold; and the written
  peer links over `peer_writes_per_s`.
- **Commit and write.** A tick starts with the commit. The links are [written when that ends](#writing-when-the-commit-ends).
- **Link pool.** It starts after 40 ms above 90% load, as before. The rows called *Now* used 250 ms above 95%, which was
  [taken back](#the-later-link-pool).
- **Gateway threads.** Handshakes use all workers. A connection then goes to the first worker below 50% load and 32,768
  connections. A worker above 75% moves up to 1,000 connections per second, whose devices subscribe again.
- **Idle.** A gateway worker without connections runs its timers once a second instead of 100 times.

## Measurements

All CPU figures are µs per confirmed send. *Before* is 5a6af0f. The latencies include blobs above 24 KB.

### 30 machines

30 VMs of 4 AMD EPYC vCPUs with a node each, and 30 with a gateway and a generator (`sorrel-sim host`). The reference mix with
48,000 devices and every sender online, at 40,000 confirmed sends/s for 16 s after 12 s of warm-up, so with few merges. The
network is tunnels in user space with a round trip of at least 3 ms, and VMs differ up to twofold in speed. No run had a violation.

| Seed, in the order run | 0.1.0: nodes + gateways | Confirm p50, p99; delivery p99, ms | Now | Confirm p50, p99; delivery p99, ms |
|---|---|---|---|---|
| 2 | 613 + 327 | 37, 176; 643 | 449 + 233 | 37, 115; 153 |
| 3 | 593 + 316 | 35, 97; 111 | 420 + 228 | 35, 84; 73 |
| 4 | 628 + 324 | 39, 408; 5,669 | 482 + 242 | 40, 261; 2,671 |

**That is 24 to 29% less CPU. The goals of 500 µs and of a p99 of 50 ms are missed.** The tail follows the generators' own lag (p99
4 to 107 ms), which shared 4 vCPUs with a gateway and a tunnel.

Each step, with seed 2, one run each:

| Step | Nodes + gateways | Confirm p50, p99, ms |
|---|---|---|
| Before | 646 + 322 | 39, 153 |
| The tick, first version | 573 + 322 | 44, 173 |
| and gateway `worker_threads = 1` | 534 + 218 | 38, 113 |
| and node `worker_threads = 1` | 472 + 221 | 39, 116 |
| Default threads: the tick with one write per peer, and gateway threads filled in order | 522 + 239 | 35, 122 |
| and the later link pool | 450 + 243 | 41, 135 |
| and the length that follows the input rate, which 29 peers already exceed | 449 + 233 | 37, 115 |

One run of the last build with 240,000 devices, 20 s per phase and a complete drain had no violation. Its generators lagged by a p99 of
88 to 137 ms, and there is no run of 0.1.0 to compare it with.

| Phase | Nodes + gateways | Confirm p50, p99, ms |
|---|---|---|
| Steady | 481 + 271 | 43, 270 |
| A node is killed, and restarts after 10 s | 491 + 283 | 42, 330 |
| Another is paused for 10 s | 558 + 288 | 45, 261 |

### Three nodes

`benchmarks/dilated-fleet --dilation 1 --nodes 3 --gateways 2 --rate 3000 --devices 6000 --seconds 10 --seeds 2 3 4`, on one
VM of 8 vCPUs with a disk. The third row comes from a separate series, in which *Before* took 833 to 856 µs.

| Build | CPU | Packets | Wake-ups | Commits | Confirm p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 0.1.0 | 836, 879, 851 | 6.3 | 3.3 | 0.21 | 15, 24, 14 | 72, 158, 77 |
| Before | 873, 884, 858 | 6.3 | 3.5 | 0.19 | 25, 26, 14 | 104, 127, 105 |
| A tick of 1 ms, gateway threads filled in order | 694, 681, 682 | 3.6 | 2.6 | 0.47 | 17, 16, 12 | 83, 70, 56 |
| Now: the tick follows the input rate | 619, 620, 630 | 2.7 | 1.5 | 0.28 | 20, 22, 16 | 63, 73, 51 |

Alone, at 4,000 sends/s and one run each: the first tick 717 → 700 µs, a fixed 3 ms 700 → 643, one gateway thread 700 → 573.

`workloads/reference.toml` with seed 2, `--rate-scale 1.25 --gateways 1` and the drain, one run each on that VM: nodes and gateway
took 53.9 CPU-seconds before and 42.1 now, and 300 connections moved without a violation. **The median confirm rose from 8.6 to
14.2 ms**, and the p99 from 38 to 40 ms. That is the price of the longer tick; a lower `batch_interval_us` trades it back.

### Thirty nodes on one machine

`benchmarks/dilated-fleet --dilation 16 --seeds 2 3`, on a VM of 8 vCPUs. The counts repeat within 3%, and the CPU within 12%.

| Build | CPU | Packets, of which between nodes | Wake-ups | Commits | Confirm p50, p99, ms |
|---|---|---|---|---|---|
| 0.1.0 | 1,436, 1,299 | 12.6, 5.7 | 2.5 | 0.19 | 10, 14 |
| Before | 1,398, 1,355 | 12.5, 5.6 | 2.5 | 0.19 | 10, 23 |
| The tick, first version (seed 2) | 1,356 | 15.7, 9.7 | 2.3 | 0.38 | 8, 19 |
| Now | 1,085, 968 | 9.9, 6.1 | 0.9 | 0.26 | 12, 27 |

These latencies are timer waits only. The p99 rose from 14 to 23 ms before this work, which was not investigated.

## What failed, and wrong guesses

- **Fewer timers were expected to lower the median.** They did not: at an equal number of packets, one long wait per hop replaces
  several short ones. The gain is CPU, and with it the tail.
- **The first tick sent more packets.** A fast fsync ended while the writers ran, so the driver ran again and wrote the votes in a
  second packet per peer. Messages for peers now wait for the end of the tick. So an fsync completion still waits for the next
  tick: answering at once cost 3.5 packets per send and saved 3.6 ms, in the last table.
- **A shorter tick on 30 machines** (`peer_writes_per_s = 14000`) cost 571 µs on the nodes against 522, for a median of 33 ms against 35.
- **Triples** (`--pod-size 3`) cost 529 + 191 µs against 534 + 218. With one ingress node per gateway and a 3 ms tick they cost
  428 + 180 against 450 + 243, but p99 confirm was 354 ms, p99 delivery 6.4 s, and the drain was cut short. A slow VM is the likely
  cause, since a pod of three cannot avoid one. It was three lines in `Aperture::select_index`
  (`gateway_index * node_count / gateway_count`), and was not kept. It needs slow-node detection within a pod, and a timing audit.
- **`aperture.width = 1`** in the flat cluster changed nothing: 448 + 240.
- **The reference mix at `--rate-scale 3` on a starved machine** (load average 138, about 3 cores for the whole run) confirmed
  3,000 sends/s and did not finish its drain in 90 s, so the checker reported the undelivered blobs as lost.

## Not built

| Option | Why not |
|---|---|
| Gateway threads that share links | Every frame would change threads, and each thread would still pay for its own ticks. |
| Moving connections back when the load falls | Each move costs a subscription. New connections refill the first worker. |
| The fsync on the node's thread | It saves one hand-off, but a slow disk would stop pushes and pings. |
| No timer on an idle node, or on a gateway with silent connections | Heartbeats (100 ms) and the detection of failed nodes (10 ms) depend on them. |

## The later link pool

On three nodes it cost the tail. `reference.toml` with seed 2 and `--rate-scale 3 --no-drain` (8,900 confirmed sends/s), three
alternating runs on a quiet machine of 32 vCPUs:

| Build | CPU | p99 confirm, ms |
|---|---|---|
| 0.1.0 | 588, 557, 548 | 36, 26, 30 |
| 6535975, with the pool after 250 ms above 95% | 523, 497, 452 | 1,090, 89, 99 |

Single runs of 20 s without LTO, on another machine, then gave a p99 of 66 ms for 0.1.0, 92 ms for that build, and 60 ms with the pool
after 40 ms above 90%. So that threshold stays, at about 70 µs per send on 30 machines. Gateway threads that fill only to 25% or 10%
gave 55 and 57 ms, which is within the noise.

With that threshold, three alternating runs of 30 s (`--enrolment in-process`, no LTO, no violation):

| Build | CPU | Confirm p50, ms | p99, ms |
|---|---|---|---|
| 0.1.0 | 460, 425, 460 | 9, 8, 9 | 38, 44, 41 |
| Now | 438, 429, 406 | 16, 17, 15 | 69, 55, 58 |
| A tick of at most 1.5 ms instead of 3 (two runs, not kept) | 465, 495 | 14, 14 | 56, 49 |

**The tail is still worse than in 0.1.0, and above the limit at this load.** Before the tick (5a6af0f) it was 33 to 41 ms on the first
machine, at 12% more CPU than 0.1.0. The longer tick explains only part of it.

## Writing when the commit ends

A vote waited for the next tick, so a quorum took 2.5 ticks. Now the thread sleeps only until the commit ends, or for two thirds of the tick, polls
again, and then writes each link once. That is 1.5 ticks and one fsync, for one more wake-up and no more packets.

| Measurement, one run each | Before | After |
|---|---|---|
| 30 + 30 VMs, one binary without LTO: CPU of nodes + gateways | 691 + 320 | 669 + 311 |
| Its confirm p50, p99, ms | 43, 117 | 39, 99 |
| Its median quorum, ms | 21.6 | 19.3 |
| `dilated-fleet`, on different machines: confirm p50, p99, ms | 12, 27 | 9, 21 |

**The link pool returns after 40 ms** below one busy thread, instead of after 1 s. On 30 VMs a burst had restarted it about every second. Without any pool
the nodes took 548 µs instead of 669, but slow VMs fell behind (p99 856 ms). The shorter period has no clean measurement of its own: beside the runs of
[slow-nodes.md](slow-nodes.md#the-adaptive-detectors-were-wrong), the two periods differ by less than two runs do.

[fleet.md](../measurements/fleet.md) has the resulting figures, and the options that gained nothing.
