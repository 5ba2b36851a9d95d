# The peak on 30 nodes

**Goal.** 40,000 confirmed sends/s at a p99 confirm of 50 ms, for 500 µs of CPU each. **Both are missed, and the tail is worse than in 0.1.0 from second 50.**

## Runs

`workloads/fleet.toml` without its phases `20k`, `60k` and `80k`, on 30 VMs of 4 vCPUs and 30 of 8. The builds alternate, and every run drained without a
violation. CPU is µs per confirmed send in the phase `40k`. The host steals up to 39% of some VMs.

| Build, seed | Nodes + gateways | Confirm p50, p99; delivery p99, ms | p99 confirm in `kill`, `pause` | p99 confirm above 24 KB | Bare round trip p50, p99 |
|---|---|---|---|---|---|
| 3a285df, 2 | 640 + 286 | 43, 176; 105 | 344, 121 | 610 | 4.5, 14 |
| 0.1.0, 2 | 758 + 447 | 47, 113; 86 | 152, 202 | 1,368 | 9.5, 30 |
| 3a285df, 3 | 575 + 292 | 38, 117; 75 | 215, 191 | 459 | 4.8, 16 |
| 0.1.0, 3 | 737 + 455 | 43, 101; 71 | 101, 99 | 950 | 8.8, 26 |
| 3a285df, 4 | 709 + 308 | 54, 356; 238 | 483, 696 | 1,278 | 4.4, 15 |
| 0.1.0, 4 | 746 + 463 | 40, 108; 82 | 98, 166 | 885 | 6.9, 24 |
| Other VMs: the [quick detectors](../decisions/slow-nodes.md#the-adaptive-detectors-were-wrong), thin LTO, 4 | 631 + 319 | 41, 248; 150 | 428, 207 | 770 | 4.7, 15 |
| 0.1.0, 4 | 738 + 483 | 49, 112; 80 | 112, 130 | 1,057 | 10.8, 33 |
| The quick detectors, 2 | 653 + 315 | 44, 260; 154 | 569, 141 | 1,016 | 5.2, 15 |

**The nodes slow down when the first merges start.** In both builds disk writes rise by a fifth at second 50, before the kill. The nodes of 0.1.0 then take
about 5 more CPU-seconds per 5 s. The new ones take 65 more for 30 s, and the median confirm goes from 39 to 205 ms. Until then their p99 is 82 to 109 ms,
below 0.1.0's. The cause is not isolated; no profile covers that period. Three local nodes with 20,000 devices at 4,000 sends/s did not show it: merges
added a tenth, and the main thread nothing. So it depends on the number of mailboxes or nodes, or on a timer that only coincides with the merges. It may also be the [tail that grows with the store](aged-store.md#on-separate-machines).

## Where a confirmation waits

Timestamps in a temporary build, at a median of 34 ms: 16 ms for the quorum, 11 between gateway and coordinator, and the rest for the slowest of four
copies. The round trip and the timers alone are about 7 and 9 ms. A node's thread is 60 to 70% busy, and 1% of its rounds last over 10 ms, with the usual mix of work.

## The roofline of these VMs

The packet and commit costs are from loops in C on the same kind of VM, one run each. The others are earlier measurements or estimates.

| Work | Per send | µs each | µs |
|---|---|---|---|
| Link packets, sent and received | 9.2 | 17 | 156 |
| Link bytes: kernel and TLS at both ends | 55 KiB | 1.1 | 62 |
| Writes to devices over loopback; reads | 4.2; about 2.2 | 26; 9 | 129 |
| Commits | 0.17 | 260 | 44 |
| Encryption of channels, devices' TLS and disks | 100 KiB | 0.28 | 28 |
| Cache misses of 60 insertions and removals | 120 | 0.2 | 24 |
| **Floor** | | | **443** |

The runs are 2.0 to 2.3 times above it, not 1.5. The rest is spread thin: no symbol of ours has 2% of a profile.

## What gained nothing

| Option | Result |
|---|---|
| [Triples](../decisions/triples.md) | More CPU, and a collapse where two slow VMs shared a triple |
| Profile-guided optimization with thin LTO, against fat LTO | 529 + 262 against 551 + 265 µs, one run each. Not worth two builds and a training run. |
| A tick of 1.5 ms instead of 3 (five nodes) | 562 against 498 µs, for a median of 25 ms against 26: more packets slow the network |
| A gateway tick of 1 ms instead of 2 (five nodes) | 274 against 243 µs, and 27 ms against 26 |
| No blobs above 24 KB (five nodes) | p99 59 against 70 ms, so they cause little of the tail |
| One vote and one buffer per batch | Not built: handling votes is under 1% of a node's profile, and all encoding and decoding 5% |
| Links without Tokio tasks | Not built: about 4% |
| `RWF_DSYNC` instead of `fdatasync` | 273 against 274 µs per commit |

## One machine

`reference.toml` with `--rate-scale 3 --enrolment in-process` (8,900 confirmed sends/s), alternating, on 32 vCPUs that waited 84 to 205 s per run for their host.

| Seed | 0.1.0: CPU; confirm p50, p99; delivery p99 | 1d9db80 |
|---|---|---|
| 2 | 686; 23, 77; 77 | 535; 22, 72; 47 |
| 3 | 659; 18, 145; 252 | 538; 21, 68; 43 |
| 4 | 552; 14, 33; 19 | 460; 18, 39; 24 |

`benchmarks/compare-peers` gave a ratio of 0.57, and 0.65 against TLS, while builds ran beside it, and then 0.74 and 0.88 on the idle machine. There Sorrel held
100 ms only up to 21,500 and 12,200 sends/s. 0.1.0 reached 44,000 and 20,000 on another machine, and was not run beside it.
