# The peak on 30 machines

## The question

Do 30 nodes in three zones confirm 40,000 sends/s for 15 minutes at a p99 of 50 ms, through a kill, a pause and the loss of a zone with its gateways?

One machine cannot answer it. That rate needs about 90 cores with the generators, and 30 local nodes share one disk, whose flush is in flight all the time
and sets their tail. Loopback also has no round trip, and makes packets cheap.

The smallest cluster that stays under 60% busy, from the [last runs](fleet.md): nodes took 650 µs per send, or 26 cores, on a thread that was 60 to 70% busy,
and a third of them are lost with the zone, so 30 machines of 3 cores. Gateways and generators take about 1,600 µs, or 64 cores, so 16 machines of 8.

## First run: that cluster was too small

`workloads/peak.toml` on e2ebe55c without LTO, stopped after 285 s without a drain, so nothing was checked. It confirmed all 40,000 sends/s, also through the kill.

| Minute | Confirm p50, p99, ms | Nodes + gateways; generators, µs | Round trip p50, p99, ms | Fsync p50, p99, ms | Median busy: nodes; load machines |
|---|---|---|---|---|---|
| 2 | 241, 1,933 | 615 + 325; 1,990 | 7, 70 | 0.8, 15 | 69%; 92% |
| 4, with the kill | 569, 3,408 | 659 + 349 | 7, 67 | 0.9, 16 | 71%; 93% |

My sizing was wrong twice. The virtual network takes 0.8 cores on each machine, and a simulated device costs 2,000 µs per send there, not 1,300. The generators were up to
0.7 s late, so these latencies are mostly theirs. The hosts also stole a third of four nodes' time, and up to 62% in single windows. The nodes' own quorum time had a median of about 40 ms.

The question stands. By those costs, 60% busy needs 30 nodes of 4 cores, and 30 load machines of 8.

## Second run: the latency goal is missed, and the zone's loss starts a lasting overload

`workloads/peak.toml` on 48f2d2b2 with default settings, 420,000 connected of 600,000 simulated devices, and 90 gateways, which devices reach over loopback. The zone is
paused with SIGSTOP. Hosts stole up to 68% of single machines, so some were above 90% busy although the median was about 60%.

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Nodes + gateways, µs | Round trip p50, p99, ms | Fsync p50, p99, ms | Busy %, median, most: nodes; others | Most steal, % |
|---|---|---|---|---|---|---|---|
| warmup | 19558 | 37, 123; 130 | 815 + 541 | 4.9, 41.8 | 0.8, 12.1 | 54.3, 76.7; 45.2, 87.0 | 60.6 |
| steady-1 | 39808 | 62, 309; 268 | 555 + 352 | 6.1, 52.6 | 0.8, 11.7 | 58.7, 83.1; 57.0, 92.8 | 60.1 |
| steady-2 | 40045 | 61, 276; 240 | 560 + 359 | 5.9, 54.0 | 0.8, 18.7 | 59.2, 85.2; 54.3, 94.2 | 68.4 |
| steady-3 | 39981 | 58, 186; 163 | 568 + 369 | 5.9, 45.6 | 0.8, 15.8 | 59.6, 86.4; 56.2, 93.5 | 61.7 |
| kill | 39989 | 78, 590; 485 | 585 + 387 | 6.8, 60.2 | 0.9, 21.8 | 62.2, 86.8; 58.2, 95.2 | 64.5 |
| return | 40119 | 75, 338; 305 | 610 + 372 | 6.9, 61.1 | 0.9, 19.4 | 62.4, 86.7; 58.3, 95.3 | 61.1 |
| steady-4 | 39970 | 68, 285; 291 | 589 + 374 | 7.2, 60.0 | 0.8, 20.7 | 60.9, 85.1; 61.2, 96.1 | 62.5 |
| pause | 39990 | 68, 264; 242 | 602 + 367 | 6.5, 54.1 | 0.8, 20.9 | 60.7, 85.6; 57.7, 93.5 | 63.4 |
| steady-5 | 39896 | 70, 259; 239 | 608 + 368 | 6.8, 56.2 | 0.9, 24.1 | 62.8, 85.7; 55.9, 93.2 | 63.6 |
| steady-6 | 40048 | 69, 313; 276 | 608 + 371 | 7.1, 58.7 | 0.9, 22.2 | 61.9, 87.2; 57.4, 94.6 | 62.7 |
| zone-fails | 31708 | 1098, 32244; 48759 | 662 + 575 | 4.8, 65.8 | 0.7, 15.3 | 58.1, 85.0; 54.7, 94.9 | 59.0 |
| zone-down | 36878 | 1450, 545260; 557842 | 615 + 510 | 6.0, 69.8 | 0.7, 19.2 | 62.4, 86.2; 67.2, 96.6 | 57.3 |
| zone-returns | 33352 | 4391, 526385; 534774 | 1072 + 528 | 6.2, 72.7 | 0.9, 19.4 | 68.8, 87.7; 62.0, 93.3 | 60.1 |
| steady-7 | 35153 | 762, 473956; 478151 | 979 + 412 | 6.2, 76.5 | 1.0, 22.5 | 67.7, 87.0; 53.6, 93.3 | 64.8 |
| steady-8 | 39257 | 153, 413139; 417333 | 843 + 357 | 5.6, 64.1 | 0.9, 21.4 | 65.7, 86.9; 51.3, 92.7 | 60.8 |
| steady-9 | 37819 | 95, 354419; 358613 | 834 + 360 | 5.5, 58.0 | 0.9, 20.9 | 65.5, 87.6; 49.2, 92.8 | 61.9 |
| steady-10 | 38179 | 221, 293601; 297796 | 822 + 370 | 6.5, 68.6 | 1.0, 23.6 | 69.4, 87.3; 50.3, 93.4 | 60.7 |
| 50k | 35205 | 1032, 239075; 240124 | 940 + 441 | 7.5, 84.4 | 0.9, 40.0 | 67.2, 86.3; 61.4, 94.2 | 65.0 |
| 60k | 37085 | 4620, 219152; 220201 | 919 + 463 | 7.8, 85.5 | 1.0, 19.7 | 68.6, 84.3; 63.4, 97.4 | 56.2 |
| 80k | 35660 | 25821, 199229; 200278 | 964 + 503 | 8.0, 81.6 | 1.0, 20.7 | 70.5, 85.0; 67.1, 96.2 | 64.3 |

**Until the zone fails** it confirms the whole rate, and the tail does not grow with the store ([plot](scale/peak-until-zone-loss.svg)). A p99 of 50 ms is out of reach on
these machines: a bare round trip has a p99 of 46 to 61 ms, and a confirmation takes two. The first 0.2.0 runs had 15 ms, so their latencies do not compare.
The node's thread is 52% busy on one machine with much steal, and 72 to 79% on one without. So one thread does not carry three times the peak, and lanes are needed.
Its profile is flat: `memmove` and X25519 have about 8% each.

**Afterwards** it never recovers: [bug 23.300](../bugs/bug-23.300-repair-sustains-an-overload.md). The run did not drain, with 44.6 million overdue receipts. Nothing was counted as lost,
duplicated, misordered or corrupted, but an undrained run cannot rule out a loss. The phases above 40,000 show only that overload.

For the next run: 180 s are too short to drain 15 minutes of dormant mailboxes, and 24 GB of disk reached the watermark. The power loss was not run.

## Power loss

**The question.** With one fsync per commit and the new start rule, does a confirmed send survive when a node, a zone, and then every node lose their unsynced writes and their tmpfs file at the peak's load per node?
One machine can kill a process, but cannot drop what its kernel has cached. The answer does not depend on the number of nodes, so `workloads/power-loss.toml` has 9, with 9 load machines.

**The first run, on 7f8c3235, did not recover.** The loss of one node cost a p99 of 422 ms, and that of a zone saturated the others. After the loss of all, each shard must pull from its peers before it votes,
but those pulls had only repair's eighth of the thread. The rest went to 3,000 to 5,500 writes a second that replicas applied, and that then failed because one of their shards had no majority.
Five minutes later the nodes voted in 27 to 85 of their 85 shards. No blob was counted as lost, but 4.6 million copies were overdue, so it proves nothing about durability.

**The second run, on a528e262, drained without a violation:** 3,175,676 sends and 13,929,503 copies. It had the fixes, but also nodes of 6 cores instead of 4 and quieter hosts, so it does not isolate their gain.
The probes died with the power, so there are no fsync times. The last second of `zone-returns` already belongs to the next loss. Devices repair each other, which could hide a loss at the relay.

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Round trip p50, p99, ms |
|---|---|---|---|
| warmup | 5716 | 22, 58; 64 | 3.0, 15.1 |
| steady | 11817 | 26, 102; 103 | 3.7, 20.2 |
| node-down | 12078 | 22, 54; 48 | 3.3, 11.1 |
| node-returns | 11908 | 23, 483; 467 | 3.0, 11.0 |
| zone-down | 12164 | 24, 1212; 1434 | 2.9, 9.8 |
| zone-returns | 11886 | 24, 15270; 15598 | 2.8, 8.2 |
| all-down | 0 | 12452, 21627; 22413 | 2.8, 8.3 |
| all-return | 14549 | 25, 8913; 10355 | 2.7, 13.7 |
| recovered | 12008 | 23, 58; 72 | 2.8, 12.9 |

## Third run

The overload has [several causes](../bugs/bug-23.300-repair-sustains-an-overload.md), and each has a fix that one machine confirms. But the lasting overload itself never reproduced there, because the generators saturate first. So the question stands.
The nodes get 6 cores, since they now use up to three threads for the data path, and the load machines two gateways each instead of three.

**It drained without a violation, and confirmed the whole rate through every fault. The latency and CPU goals are missed.** One run on 317df4f7 without LTO: 40,173,425 sends, and 163,753,387 copies
received once and in order. It cost 150 core-hours. [Plot](scale/peak.svg).

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Nodes + gateways, µs | Round trip p50, p99, ms | Fsync p50, p99, ms | Busy %, median, most: nodes; others | Most steal, % |
|---|---|---|---|---|---|---|---|
| warmup | 19562 | 30, 105; 114 | 863 + 484 | 3.9, 33.7 | 0.5, 11.8 | 38.0, 76.3; 39.6, 85.3 | 58.5 |
| steady-1 | 39820 | 38, 233; 245 | 663 + 338 | 5.2, 41.9 | 0.6, 13.9 | 49.1, 79.9; 55.9, 97.8 | 61.2 |
| steady-2 | 40039 | 37, 161; 161 | 689 + 336 | 5.2, 41.7 | 0.6, 13.9 | 50.2, 77.5; 58.2, 93.3 | 57.4 |
| steady-3 | 39998 | 39, 191; 184 | 716 + 344 | 5.6, 40.8 | 0.7, 14.1 | 49.9, 79.0; 58.8, 95.4 | 58.8 |
| kill | 39989 | 37, 154; 144 | 689 + 353 | 5.0, 35.3 | 0.6, 12.9 | 48.2, 78.0; 58.8, 92.2 | 57.9 |
| return | 40106 | 35, 303; 315 | 733 + 334 | 4.7, 42.6 | 0.6, 16.2 | 47.8, 78.5; 57.3, 97.8 | 61.7 |
| steady-4 | 39967 | 37, 375; 385 | 738 + 334 | 5.0, 49.9 | 0.7, 14.0 | 50.5, 79.2; 57.5, 97.1 | 62.0 |
| pause | 39995 | 48, 504; 408 | 786 + 354 | 6.1, 69.1 | 0.8, 22.6 | 55.9, 83.9; 60.3, 97.5 | 66.1 |
| steady-5 | 39903 | 42, 377; 389 | 763 + 347 | 5.0, 59.3 | 0.7, 17.9 | 53.6, 82.0; 56.2, 97.4 | 61.3 |
| steady-6 | 40022 | 41, 373; 385 | 779 + 342 | 4.8, 54.4 | 0.7, 19.6 | 53.8, 81.7; 54.1, 99.1 | 61.8 |
| zone-fails | 39287 | 103, 2195; 18350 | 718 + 428 | 4.5, 51.5 | 0.7, 14.4 | 52.5, 79.3; 57.3, 99.1 | 56.8 |
| zone-down | 40162 | 64, 1270; 3408 | 623 + 336 | 4.1, 43.3 | 0.6, 13.5 | 51.2, 79.3; 54.1, 99.4 | 58.4 |
| zone-returns | 40049 | 44, 424; 367 | 963 + 343 | 4.7, 47.7 | 0.7, 24.8 | 54.6, 84.6; 55.2, 97.6 | 63.7 |
| steady-7 | 39986 | 38, 281; 291 | 809 + 335 | 5.0, 43.0 | 0.7, 15.1 | 52.4, 79.1; 55.8, 97.2 | 62.5 |
| steady-8 | 39967 | 47, 922; 1032 | 806 + 343 | 6.0, 78.7 | 0.8, 19.7 | 53.1, 81.9; 59.4, 98.2 | 70.2 |
| steady-9 | 39989 | 45, 938; 1008 | 795 + 344 | 6.3, 80.6 | 0.7, 23.9 | 52.2, 82.8; 62.8, 98.2 | 70.6 |
| steady-10 | 40044 | 44, 750; 774 | 805 + 340 | 5.9, 74.2 | 0.8, 20.9 | 53.4, 82.2; 57.6, 98.0 | 68.6 |
| 50k | 49725 | 52, 1057; 1090 | 726 + 304 | 6.5, 86.2 | 0.7, 21.9 | 53.4, 81.9; 65.2, 98.4 | 68.7 |
| 60k | 59521 | 62, 2474; 3211 | 671 + 271 | 7.1, 91.8 | 0.8, 18.5 | 59.0, 83.3; 70.5, 99.1 | 63.0 |
| 80k | 77844 | 95, 13959; 22544 | 614 + 242 | 8.7, 82.4 | 0.9, 14.3 | 62.7, 83.7; 83.1, 98.4 | 63.9 |

**Where the time goes.** A confirmation crosses the network four times and waits for one fsync. At the medians that is 11 ms of the 38, and the ticks of the gateway and the nodes are most of the rest.
At p99 one bare round trip takes 35 to 81 ms, and an fsync 13 to 25. The worst minutes are those in which a host starves a load machine, with its gateways and devices. These are medians over the 300 steady minutes of single load machines:

| The host steals | Minutes | Confirm p50, p99, ms | Generator lag p99, ms | Delivery p99, ms |
|---|---|---|---|---|
| Under 10% | 158 | 36, 105 | 3 | 89 |
| 10 to 30% | 98 | 40, 117 | 9 | 107 |
| More | 44 | 79, 392 | 96 | 413 |

So even an undisturbed load machine sees 105 ms, about two of this network's slow round trips. That the minutes get worse over time follows the round trip, whose p99 doubled. This run cannot separate a growth with the store from that.

**The zone's loss.** Idle devices of the silent gateways take up to 20 s to notice, which is the delivery p99. The p99 confirm stays at 1 to 2 s for 20 s, not 10. The returning nodes caught up beside the load.

**The ramp.** At 80,000 it confirmed 77,800 sends/s with a median of 95 ms. The load machines were 83% busy and their generators a second late, and the nodes' main threads were 72% busy, so the relay's limit was not found. Each step lasted only 20 s.

**CPU.** A send costs 1,000 to 1,150 µs, more than in the second run. The link threads buy their headroom with about 100 µs, and merges add as much over the run. Disk writes grow from 61 to about 95 KB per send.
