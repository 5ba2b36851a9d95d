# Where a send's time goes

## The questions

1. How far is a confirmation on 30 machines from the limit of those machines, at the median and at p99, and where does the rest go?
2. Do the nodes hold 40,000 sends/s while a zone is silent for five minutes, and does that zone catch up within five more?
3. At which rate do they fail?

One machine cannot answer them: the load needs about 100 cores, and loopback has neither a round trip nor a cost per packet. In the [last run](peak-on-thirty-machines.md#third-run)
30 load machines of 8 cores were the limit at 80,000 sends/s, so these runs have 42, and 30 nodes of 6 cores.

## Method

`scripts/fleet-run` with default settings and without LTO: 420,000 connected of 600,000 simulated devices, 84 gateways, and real TLS and fsync. `scripts/tabulate-fleet` prints the tables.
Latencies are of blobs up to 24 KB. The machines are VMs with AMD EPYC vCPUs on shared hosts, and differ up to twofold in speed. Their network is a tunnel in user space, which takes about a core of each node's machine.
Every run has other machines, so only its ratio to its own probe compares.

**The limit** is measured, not computed. `scripts/probe-quorum` makes 5 sends a second from each load machine, with the workload's numbers of recipients and cells: to a coordinator, from there to one
machine in each zone, an fsync, and back once every copy has a majority. It has no TLS, batching or store, and leaves a coordinator after a slow answer. *Without a zone* waits for both of the other zones instead.
It runs beside the load, so it includes the queues that the relay's own packets cause. The stricter limit is the probe *before* the load. It is Python, which adds about a millisecond.

## Before

`workloads/zone-outage.toml` on "Wait for restarted gateways, and mark two intermittent known issues". It drained without a violation, and cost 136 core-hours. The probe before the load took 11 ms, and 43 at p99.

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Probe p50, p99, ms | Without a zone | Round trip p50, p99, ms | Fsync p50, p99, ms | Nodes + gateways, µs; disk, KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| steady-1 | 39763 | 66, 406; 432 | 30, 173 | 48, 449 | 8.0, 78.2 | 0.9, 25.7 | 663 + 432; 57 |
| steady-2 | 40011 | 52, 399; 432 | 23, 111 | 32, 165 | 6.6, 62.5 | 0.8, 19.0 | 668 + 422; 68 |
| zone-fails | 40064 | 81, 2490; 15663 | 17, 80 | 27, 191 | 5.0, 49.5 | 0.7, 14.8 | 648 + 467; 52 |
| zone-down-1 | 39960 | 76, 963; 692 | 18, 110 | 31, 261 | 5.1, 61.0 | 0.7, 20.7 | 562 + 383; 52 |
| zone-down-2 | 40039 | 60, 733; 1036 | 16, 84 | 25, 180 | 4.8, 50.7 | 0.7, 16.9 | 547 + 391; 56 |
| zone-returns | 39899 | 63, 561; 573 | 26, 185 | 36, 300 | 6.2, 73.6 | 0.8, 26.1 | 1110 + 478; 141 |
| catch-up | 39999 | 56, 258; 244 | 25, 104 | 37, 260 | 6.6, 56.5 | 0.8, 18.6 | 885 + 451; 104 |
| 60k | 59474 | 63, 369; 383 | 25, 114 | 36, 189 | 7.1, 59.1 | 0.8, 15.6 | 601 + 338; 83 |
| 80k | 79495 | 100, 987; 848 | 37, 158 | 51, 262 | 9.1, 74.6 | 0.8, 17.5 | 583 + 290; 76 |
| 100k | 96378 | 155, 13631; 9503 | 44, 147 | 59, 200 | 10.9, 80.2 | 0.8, 14.8 | 565 + 264; 81 |

| Phase | Confirm p50 of the load machines, ms: median, 90%, last | Their p99 | Median busy, % | The last: busy, steal, %; p99 of generator lag; of the probe, ms |
| --- | --- | --- | --- | --- |
| steady-1 | 61, 90, 279 | 196, 322, 1606 | 57 | 93, 68; 377; 794 |
| steady-2 | 49, 70, 223 | 130, 266, 1417 | 54 | 95, 59; 455; 262 |
| zone-fails | 78, 90, 840 | 2163, 2490, 12648 | 54 | 96, 60; 1163; 222 |
| zone-down-1 | 71, 89, 367 | 807, 926, 3097 | 54 | 96, 62; 930; 214 |
| zone-down-2 | 57, 67, 251 | 514, 811, 1884 | 52 | 95, 57; 651; 179 |
| zone-returns | 59, 86, 324 | 272, 459, 1958 | 55 | 96, 58; 717; 288 |
| catch-up | 54, 75, 152 | 156, 293, 684 | 56 | 93, 46; 260; 158 |
| 60k | 58, 94, 202 | 154, 463, 918 | 62 | 85, 40; 315; 133 |
| 80k | 92, 137, 375 | 692, 1294, 2056 | 73 | 97, 36; 696; 202 |
| 100k | 137, 202, 905 | 11993, 18219, 23724 | 78 | 98, 33; 1065; 212 |

| Phase | Node's thread, % of a CPU: median, 90%, most | User, kernel, run queue | Gateway links, peer links, store | Disk busy, % | Segments/s | Steal, %: median, 90%, most |
| --- | --- | --- | --- | --- | --- | --- |
| steady-1 | 52, 59, 70 | 38, 13, 10 | 28, 0, 14 | 29 | 90514 | 21, 41, 57 |
| steady-2 | 54, 64, 68 | 40, 15, 9 | 2, 0, 18 | 28 | 89220 | 14, 33, 43 |
| zone-fails | 55, 59, 60 | 43, 13, 14 | 44, 0, 23 | 30 | 97506 | 10, 25, 39 |
| zone-down-1 | 55, 58, 63 | 44, 11, 12 | 37, 0, 22 | 30 | 95788 | 10, 28, 51 |
| zone-down-2 | 53, 58, 60 | 42, 11, 11 | 33, 0, 24 | 31 | 93395 | 9, 25, 31 |
| zone-returns | 58, 65, 77 | 43, 14, 15 | 27, 28, 28 | 40 | 103537 | 12, 37, 50 |
| catch-up | 55, 62, 64 | 42, 11, 12 | 25, 12, 27 | 36 | 87772 | 16, 38, 51 |
| 60k | 61, 66, 70 | 48, 13, 12 | 33, 0, 29 | 30 | 114239 | 11, 34, 42 |
| 80k | 55, 70, 74 | 47, 7, 17 | 39, 32, 35 | 38 | 144055 | 12, 34, 50 |
| 100k | 59, 68, 82 | 53, 6, 19 | 43, 39, 42 | 39 | 178454 | 8, 30, 54 |

Segments include those of the tunnel. The columns of a thread's CPU time leave out what the host stole: the node's thread spent 67% of the time in rounds.

| Phase | Half of the machines had finished, s | 90% | The last |
|---|---|---|---|
| The returning zone's ten nodes catch up | 110 | 150 | 150 |
| The drain: 180,000 dormant devices fetch 34 million copies | 61 | 64 | 69 |

**The rate holds, also with the zone down, and up to 80,000 sends/s. The median is 2.2 times the probe's, and 5 to 6 times that of the idle machines. The p99 is 2.3 to 3.6 times the probe's, and 4 with the zone down.**

- **Machines mostly wait.** No thread is saturated. A write takes 46 ms at the gateway, of which the quorum has 24. Each of those halves has one round trip of 7 ms, and the fsync takes 0.4. The rest is ticks, and threads that wait for a CPU.
- **Our own load doubles the probe.** The round trip rises from 3 to 7 ms, and the hosts steal more from a VM that wakes often. So packets and wake-ups are latency too.
- **The last machines are slower ones.** In every phase the worst load machine was over 85% busy, and up to 80,000 sends/s its host stole 36 to 68%. Its generators were up to a second late, and its probe was slow too.
  Two or three such machines of 42 have more than 1% of the sends, so they set the p99 of the whole. The median machine's is 130 to 196 ms.
- **Work that no send needs.** Without a fault, nodes ran 4,400 pulls and 20,000 comparisons a second. During the outage, gateways closed 735 connections a second to rebalance them. After it, repair ended within a minute, and the nodes then listed 3 to 5 million cells a second for another 80 s.

My wrong guess was the node's single thread. Link threads keep it under 70% up to 80,000 sends/s, so lanes would gain nothing here. The work goes to the ticks, the packets and the needless work first, and to the instructions per send second.

## The limits, before

`workloads/limits.toml`, in which 40 groups of 50 make 2% of the sends and 20% more copies. The build has the stage metrics and the first changes of the store ("Name the new blobs in a replacement"). These hosts were quieter.
It drained without a violation, and cost 69 core-hours. The probe before the load took 8 ms, and 26 at p99. The zone is silent in the phases `down-…`.

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Probe p50, p99, ms | Without a zone | Round trip p50, p99, ms | Fsync p50, p99, ms | Nodes + gateways, µs; disk, KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40k | 39781 | 42, 119; 122 | 16, 51 | 21, 67 | 4.3, 28.4 | 0.7, 11.2 | 595 + 361; 72 |
| 60k | 59386 | 53, 168; 190 | 19, 57 | 25, 75 | 5.0, 30.6 | 0.7, 9.1 | 560 + 295; 82 |
| 80k | 79716 | 70, 317; 2867 | 24, 69 | 33, 126 | 5.9, 41.3 | 0.8, 8.8 | 530 + 262; 82 |
| recovery | 41229 | 36, 96; 101 | 16, 41 | 20, 67 | 4.0, 22.7 | 0.7, 7.5 | 719 + 380; 109 |
| down-40k | 39920 | 58, 1876; 14877 | 13, 41 | 19, 62 | 3.5, 22.8 | 0.7, 6.3 | 642 + 410; 69 |
| down-50k | 49730 | 61, 153; 125 | 13, 40 | 19, 62 | 3.8, 22.7 | 0.7, 6.8 | 516 + 311; 62 |
| down-60k | 59714 | 70, 193; 179 | 14, 43 | 20, 61 | 4.1, 23.7 | 0.7, 6.6 | 474 + 282; 61 |
| down-80k | 79195 | 117, 537; 6062 | 17, 55 | 25, 73 | 4.8, 29.2 | 0.7, 6.9 | 440 + 252; 59 |
| down-recovery | 41033 | 48, 163; 200 | 14, 36 | 18, 59 | 3.7, 19.6 | 0.7, 5.9 | 596 + 353; 77 |

| Phase | Node's thread, % of a CPU: median, 90%, most | User, kernel, run queue | In a round, waiting for the tick, for the disk, for input | Gateway links, peer links, store | Disk busy, % | Segments/s | Steal, %: median, 90%, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40k | 60, 66, 70 | 46, 15, 7 | 66, 11, 19, 1 | 0, 0, 14 | 20 | 102630 | 7, 33, 40 |
| 60k | 59, 68, 73 | 47, 13, 11 | 71, 14, 14, 1 | 33, 0, 22 | 26 | 137454 | 8, 28, 40 |
| 80k | 61, 67, 71 | 49, 12, 15 | 74, 13, 10, 0 | 38, 7, 28 | 29 | 171731 | 6, 32, 37 |
| recovery | 48, 52, 54 | 36, 11, 9 | 50, 22, 16, 1 | 23, 0, 22 | 25 | 108793 | 6, 27, 37 |
| down-40k | 53, 56, 57 | 43, 11, 14 | 64, 20, 16, 0 | 41, 3, 24 | 29 | 111221 | 5, 19, 35 |
| down-50k | 58, 61, 64 | 47, 10, 15 | 72, 14, 14, 0 | 39, 0, 24 | 28 | 126233 | 4, 16, 32 |
| down-60k | 63, 67, 68 | 53, 11, 15 | 75, 13, 12, 0 | 41, 0, 26 | 28 | 139997 | 4, 17, 19 |
| down-80k | 62, 72, 80 | 57, 6, 20 | 82, 9, 10, 0 | 47, 31, 31 | 32 | 164725 | 5, 14, 22 |
| down-recovery | 51, 56, 57 | 43, 9, 14 | 61, 21, 18, 0 | 33, 0, 25 | 32 | 108976 | 5, 18, 33 |

**The nodes hold 80,000 sends/s, also with the zone down.** The groups of 50 are the first to fail: their p99 was 0.3 s at 40,000 and 16 s at 80,000, against 0.1 and 0.3 s for the others.

A write's stages at 40,000 sends/s, as means in ms. The network takes about 2.2 for each of the four hops, and the whole write 34.

| Gateway's tick, twice | A node's input waits for a poll, three times | Request until its packet | Until the commit starts | Commit; of that, fsync | Vote until its packet | Answer until its packet |
|---|---|---|---|---|---|---|
| 1.2 | 2.9 | 2.5 | 3.1 | 4.2; 0.4 | 0.7 | 3.9 |

So each stage lasts a round of the node's thread, 1.9 ms, or more. That led to [polls within a tick](../decisions/rounds-within-a-tick.md), and to less work in a round.

## Variants

One run each of 45 s at 40,000 sends/s, in this order on the same machines, for 152 core-hours. *Changed* has the work on the [ticks](../decisions/rounds-within-a-tick.md), [links](../decisions/link-costs.md),
[store](../decisions/store-costs.md) and [outages](../decisions/zone-outage.md), and the first on the core ("Let a sparse tick last 10 ms on a node with many peers"). Those entries have each change's own gain on one machine.

| Build | Confirm p50, p99, ms | Of the median load machine | Probe | Mean round; quorum, ms | Node's thread, % | Nodes + gateways, µs |
|---|---|---|---|---|---|---|
| Changed | 42, 228 | 42, 147 | 21, 123 | 1.1; 22.3 | 53 | 635 + 375 |
| Before | 43, 172 | 41, 107 | 18, 74 | 1.4; 19.5 | 60 | 651 + 379 |
| Changed, `link_thread_percent = 45` | 37, 248 | 35, 104 | Failed | 0.5; 18.7 | 36 | 698 + 370 |
| Changed, `peer_writes_per_s = 8000` | Not merged | 38, 108 | 19, 73 | 1.1; 19.8 | 54 | |
| Changed | 37, 410 | 36, 91 | 17, 100 | 1.2; 19.8 | 56 | 608 + 372 |
| Changed, with both settings | 37, 148 | 37, 97 | 20, 85 | 0.5; 19.2 | 33 | 726 + 380 |

The hosts change more between two runs than the builds differ, so only the ratio to the probe says anything: 2.4 before, 2.0 and 2.2 for the changed build, 2.0 with the shorter tick, and 1.85 with link threads too.
In the third run the probes had connected to those of the previous run, which then ended; its bare round trip was that of the second. In the fourth, two of 168 generators enrolled too late, so nothing was checked. The others had no violation.

**Link threads now start at 45% on a node with ten or more peers.** They halve the round, for 10 to 15% more CPU on the nodes, whose other cores were idle. The shorter tick adds packets and shows no gain beside them, so it was not taken.

## After

The same questions for "Note a second seed of the dormant check's defect". These machines had older CPUs, without AVX-512, so the figures do not compare with those above.

### Against 0.4.0

45 s at 40,000 sends/s, alternating in this order on the same machines, all drained and without a violation. The last row is the first 40 s at that rate of the long run below.

| Build | Confirm p50, p99, ms | Of the median load machine | Bare round trip p50, p99 | Probe | Node's thread, %: median, most | Nodes + gateways, µs; disk, KB |
|---|---|---|---|---|---|---|
| 0.4.0 | 418, 3,375 | 457, 2,753 | 8.5, 137 | 34, 296 | 88, 92 | 742 + 464; 60 |
| Now | 63, 204 | 60, 144 | 9.7, 56 | Failed | 33, 41 | 743 + 402; 59 |
| 0.4.0 | 123, 1,057 | 114, 860 | 9.9, 98 | Failed | 78, 85 | 664 + 418; 59 |
| Now | 55, 195 | 54, 122 | 9.0, 53 | Failed | 35, 43 | 730 + 392; 59 |
| 0.4.0 | 83, 700 | 81, 680 | 6.5, 51 | Failed | 75, 81 | 651 + 410; 58 |
| Now | 43, 283 | 42, 205 | 6.2, 57 | 22, 123 | 36, 40 | 694 + 388; 57 |

**The median is about half of 0.4.0's, and the p99 a fifth to two fifths, at the same CPU per send.** The first pair shows more, since 0.4.0's only thread was saturated. Link threads, which came before the changes here, are probably most of that gain.
The probes that failed had started seconds after the previous run's end. They do not reconnect, and probably reached its probes. Collect every machine before the next start.

### The outage

`workloads/zone-outage.toml` drained without a violation. The probe before the load took 7 ms, and 29 at p99.

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Probe p50, p99, ms | Without a zone | Round trip p50, p99, ms | Fsync p50, p99, ms | Nodes + gateways, µs; disk, KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| steady-1 | 39784 | 43, 283; 213 | 22, 123 | 33, 322 | 6.2, 56.6 | 0.8, 18.0 | 694 + 388; 57 |
| steady-2 | 39997 | 40, 115; 92 | 20, 67 | 28, 191 | 5.8, 33.5 | 0.7, 10.4 | 695 + 380; 69 |
| zone-fails | 39858 | 100, 2589; 15335 | 18, 92 | 32, 300 | 4.8, 41.5 | 0.6, 10.8 | 667 + 459; 53 |
| zone-down-1 | 40041 | 51, 594; 332 | 16, 70 | 23, 221 | 4.6, 30.2 | 0.7, 8.3 | 574 + 376; 52 |
| zone-down-2 | 40030 | 52, 225; 182 | 17, 67 | 23, 96 | 5.2, 35.3 | 0.7, 10.8 | 587 + 382; 56 |
| zone-returns | 39901 | 55, 299; 281 | 23, 94 | 29, 146 | 6.2, 48.2 | 0.8, 15.2 | 1018 + 452; 118 |
| catch-up | 39999 | 50, 140; 109 | 24, 73 | 30, 140 | 6.3, 38.0 | 0.8, 11.8 | 917 + 410; 114 |
| 60k | 59401 | 68, 244; 239 | 29, 93 | 37, 127 | 8.2, 48.5 | 0.9, 12.1 | 655 + 322; 84 |
| 80k | 79707 | 126, 479; 510 | 54, 156 | 69, 204 | 13.2, 80.8 | 0.9, 15.8 | 591 + 293; 79 |
| 100k | 89201 | 668, 13959; 14615 | 131, 460 | 168, 698 | 19.0, 183.5 | 1.3, 19.0 | 646 + 333; 81 |

| Phase | Confirm p50 of the load machines, ms: median, 90%, last | Their p99 | Median busy, % | The last: busy, steal, %; p99 of generator lag; of the probe, ms |
| --- | --- | --- | --- | --- |
| steady-1 | 42, 53, 148 | 205, 238, 1221 | 52 | 90, 49; 315; 237 |
| steady-2 | 40, 46, 74 | 93, 106, 371 | 53 | 85, 37; 74; 163 |
| zone-fails | 97, 115, 164 | 1933, 6685, 7307 | 46 | 42, 0; 1; 270 |
| zone-down-1 | 51, 58, 68 | 557, 709, 778 | 51 | 62, 20; 141; 282 |
| zone-down-2 | 51, 57, 109 | 150, 177, 856 | 55 | 80, 42; 207; 180 |
| zone-returns | 54, 66, 136 | 147, 211, 1253 | 62 | 79, 40; 393; 214 |
| catch-up | 50, 61, 63 | 125, 181, 242 | 57 | 74, 20; 30; 90 |
| 60k | 67, 80, 129 | 151, 208, 582 | 67 | 93, 45; 214; 127 |
| 80k | 115, 172, 236 | 301, 623, 877 | 79 | 96, 23; 315; 168 |
| 100k | 676, 795, 885 | 12321, 17695, 19005 | 92 | 90, 19; 211; 429 |

| Phase | Node's thread, % of a CPU: median, 90%, most | User, kernel, run queue | In a round, waiting for the tick, for the disk, for input | Gateway links, peer links, store | Disk busy, % | Segments/s | Steal, %: median, 90%, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| steady-1 | 36, 39, 40 | 27, 8, 9 | 37, 36, 24, 2 | 32, 8, 14 | 25 | 95175 | 7, 41, 57 |
| steady-2 | 34, 39, 41 | 28, 8, 9 | 38, 36, 24, 2 | 29, 11, 17 | 27 | 94871 | 7, 36, 47 |
| zone-fails | 42, 45, 48 | 34, 7, 14 | 53, 26, 18, 2 | 54, 24, 21 | 32 | 103156 | 1, 31, 44 |
| zone-down-1 | 39, 42, 44 | 33, 5, 12 | 47, 34, 22, 2 | 37, 23, 20 | 28 | 105768 | 2, 23, 36 |
| zone-down-2 | 39, 44, 45 | 33, 5, 13 | 47, 29, 24, 2 | 34, 23, 22 | 33 | 90607 | 5, 19, 20 |
| zone-returns | 51, 58, 68 | 40, 10, 14 | 62, 20, 13, 2 | 27, 27, 24 | 39 | 87315 | 10, 21, 30 |
| catch-up | 41, 50, 61 | 33, 8, 12 | 50, 27, 17, 2 | 28, 26, 25 | 33 | 96632 | 9, 26, 37 |
| 60k | 41, 47, 55 | 36, 6, 13 | 50, 26, 19, 3 | 33, 28, 28 | 33 | 120644 | 7, 27, 29 |
| 80k | 53, 60, 63 | 47, 6, 17 | 68, 15, 13, 3 | 43, 33, 33 | 36 | 151833 | 7, 31, 46 |
| 100k | 67, 74, 77 | 59, 8, 18 | 88, 5, 5, 1 | 54, 39, 40 | 51 | 160826 | 13, 34, 39 |

| Phase | Half of the machines had finished, s | 90% | The last |
|---|---|---|---|
| The returning zone's ten nodes catch up, partly during the ramp | 133 | 198 | 268 |
| The drain | 67 | 72 | 73 |

A write's stages in `steady-2`, as means in ms. The network takes about 2.9 for each of the four hops, and the whole write 33.

| Gateway's tick, twice | A node's input waits for a poll, three times | Request until its packet | Until the commit starts | Commit; of that, fsync | Vote until its packet | Answer until its packet |
|---|---|---|---|---|---|---|
| 1.2 | 1.6 | 2.3 | 2.6 | 3.7; 0.5 | 0.6 | 0.7 |

The last load machine was again one whose host stole 20 to 49%, except in `zone-fails`, where it was neither busy nor starved.

### The limits

`workloads/limits.toml` on further machines, whose hosts stole about twice as much as in the run before the changes. It drained without a violation. The probe before the load took 11 ms, and 43 at p99.
A first attempt gave nothing, because I had scheduled its start before most generators had enrolled. All runs of this entry cost 722 core-hours.

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Probe p50, p99, ms | Without a zone | Round trip p50, p99, ms | Fsync p50, p99, ms | Nodes + gateways, µs; disk, KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40k | 39779 | 57, 198; 174 | 29, 121 | 48, 204 | 7.1, 64.4 | 0.8, 17.9 | 790 + 407; 72 |
| 60k | 59175 | 90, 408; 367 | 40, 151 | 65, 274 | 9.0, 76.9 | 0.9, 21.7 | 684 + 328; 81 |
| 80k | 79049 | 169, 3523; 2687 | 64, 197 | 92, 1344 | 9.5, 92.9 | 0.8, 18.2 | 640 + 292; 83 |
| recovery | 42407 | 58, 836; 725 | 31, 116 | 46, 178 | 6.9, 55.4 | 0.8, 19.3 | 837 + 402; 105 |
| down-40k | 39838 | 120, 3604; 15204 | 20, 79 | 36, 156 | 5.2, 44.8 | 0.7, 14.5 | 730 + 477; 69 |
| down-50k | 49778 | 111, 836; 729 | 22, 92 | 39, 150 | 5.9, 52.5 | 0.7, 14.8 | 579 + 356; 62 |
| down-60k | 58948 | 223, 1647; 1737 | 29, 124 | 51, 173 | 6.8, 66.4 | 0.7, 14.9 | 558 + 335; 60 |
| down-80k | 70943 | 643, 26345; 23724 | 30, 142 | 56, 258 | 6.6, 69.1 | 0.7, 15.0 | 535 + 314; 60 |
| down-recovery | 46949 | 131, 14025; 13304 | 23, 102 | 39, 150 | 5.6, 52.4 | 0.7, 15.1 | 619 + 372; 73 |

| Phase | Node's thread, % of a CPU: median, 90%, most | User, kernel, run queue | In a round, waiting for the tick, for the disk, for input | Gateway links, peer links, store | Disk busy, % | Segments/s | Steal, %: median, 90%, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40k | 34, 36, 39 | 27, 5, 12 | 41, 32, 22, 2 | 37, 24, 16 | 24 | 118830 | 11, 54, 63 |
| 60k | 43, 48, 51 | 37, 5, 16 | 57, 23, 16, 2 | 42, 32, 25 | 29 | 137420 | 12, 48, 60 |
| 80k | 56, 63, 75 | 49, 7, 18 | 76, 12, 10, 1 | 48, 39, 32 | 35 | 164190 | 9, 39, 55 |
| recovery | 36, 40, 61 | 30, 5, 12 | 44, 31, 19, 2 | 32, 26, 24 | 29 | 112518 | 10, 50, 64 |
| down-40k | 48, 52, 59 | 42, 6, 16 | 61, 21, 15, 1 | 53, 25, 25 | 29 | 116973 | 7, 38, 55 |
| down-50k | 51, 56, 63 | 45, 6, 17 | 65, 17, 15, 2 | 45, 26, 25 | 31 | 120713 | 7, 30, 57 |
| down-60k | 59, 64, 68 | 53, 6, 18 | 77, 10, 10, 1 | 55, 31, 29 | 33 | 133465 | 6, 36, 52 |
| down-80k | 67, 73, 80 | 61, 7, 18 | 89, 6, 6, 1 | 61, 33, 33 | 41 | 144248 | 8, 31, 52 |
| down-recovery | 47, 56, 60 | 42, 6, 16 | 61, 22, 16, 1 | 43, 26, 28 | 36 | 125490 | 9, 32, 53 |

**These machines held 80,000 sends/s without a fault, at a p99 of 3.5 s, but only 60,000 with the zone down.** That is less than the earlier build held on quieter hosts. The median's ratio to the probe is no worse up to 50,000:
2.0 against 2.6 without a fault, and 2.8 against 3.2 with the zone down. At 60,000 with the zone down it is 4.4 against 3.5. No run has both builds on the same machines at these rates, so a regression there is not ruled out.
The groups of 50 had a p99 of 0.4 s at 40,000 and 13 s at 80,000, so the bulk window's higher floor shows no gain.

## The goals, and what stands in the way

| Goal at 40,000 sends/s | Before | After | |
|---|---|---|---|
| Median within twice the probe's | 2.2 to 2.6 times | 2.0 times | Just met. It is 6 times the probe of the idle machines. |
| p99 within twice the probe's | 2.3 to 3.6 | 1.6 to 2.3 | Met in two of three steady phases. The probe's own p99 was never under 25 ms, so 50 ms is out of reach here. |
| A zone down for five minutes: the whole rate | Held | Held | Met |
| Its p99 within twice that without a fault | 733 against 399 ms in the last three minutes | 225 against 115 | Just met there, and **missed** in the first two: 2,589 and 594 ms |
| No thread above 70% | 63% | 60%, a link thread in the first 30 s; 68% in the catch-up | Met, as means over a phase |
| Caught up within five minutes | 150 s | 268 s | Met, and slower: repair is now paced |
| 80,000 sends/s | Held for 30 s | Held for 30 s | Met without a fault, at a p99 of 0.5 to 3.5 s |

- **The network, and what we send over it.** Our load triples the probe, from 7 to 20 ms. By calculation a send puts about 50 KB on the wire, in padded cells to three replicas, and the tunnel's cost follows packets and bytes.
- **One packet per peer and tick.** Waiting for that packet and for the commit is 4.9 ms of a write. A shorter tick bought the same delay back in the network.
- **Starved machines.** With a zone down, a write needs both other replicas, so one machine that loses half its time delays a tenth of the shards. The probe's p99 rises the same way, from 67 to between 96 and 221 ms.
- **The first seconds of an outage.** An idle device notices a silent gateway only with its next ping, after up to 20 s, which is the delivery p99. The first 5 s had a p99 confirm of 6.8 s, against 5.3 before, although devices now leave a silent gateway earlier.
  In those 30 s the nodes failed 540 writes a second and the gateways rejected 750 connections a second, against 3 and 140 before. The CPUs were slower, but the earlier handshakes may add to it. That was not traced.

**Wrong guesses.** That fewer instructions would show at full size: the CPU per send is unchanged, since [the core is under a fifth of it](../decisions/core-representation.md) and link threads took the rest of the gain.
And that single runs could rank variants on these hosts.
