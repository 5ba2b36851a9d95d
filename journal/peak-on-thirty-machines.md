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

**Afterwards** it never recovers: [bug 23.300](bug-23.300-repair-sustains-an-overload.md). The run did not drain, with 44.6 million overdue receipts. Nothing was counted as lost,
duplicated, misordered or corrupted, but an undrained run cannot rule out a loss. The phases above 40,000 show only that overload.

For the next run: 180 s are too short to drain 15 minutes of dormant mailboxes, and 24 GB of disk reached the watermark. The power loss was not run.
