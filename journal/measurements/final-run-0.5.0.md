# The last run at full size

## The questions

1. Does the release, with the fixes that followed [the last such run](where-the-time-goes.md#the-outage), still confirm 40,000 sends/s on 30 nodes through a zone's loss, and drain without a violation?
   The gateways' stamps and the device's markers have never run on more than one machine, and a false loss notice would stall whole groups.
2. That run's nodes failed 540 writes a second in the first 30 s of the outage, and its gateways rejected 750 connections a second. Has the fix of [71.1](../bugs/bug-71.1-failover-repeats-queued-handshakes.md) ended either?

One machine cannot answer them: the load needs about 100 cores. The cluster is that of the earlier run, 30 nodes of 6 cores and 42 load machines of 8, because 30 load machines were the limit before it.

## The run

`workloads/zone-outage.toml` once on 75671129, with [the earlier method](where-the-time-goes.md#method), for 142 core-hours. **It drained without a violation:** 27,965,525 sends, and 113,981,576 copies received once and in order.
No node logged a data loss. The probe before the load took 8 ms, and 25 at p99.

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Probe p50, p99, ms | Without a zone | Round trip p50, p99, ms | Fsync p50, p99, ms | Nodes + gateways, µs; disk, KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| warmup | 19568 | 30, 110; 104 | 14, 70 | 22, 167 | 3.9, 37.6 | 0.7, 15.3 | 1060 + 580; 51 |
| steady-1 | 39780 | 38, 202; 201 | 20, 97 | 33, 229 | 5.2, 60.2 | 0.7, 17.7 | 716 + 392; 57 |
| steady-2 | 39992 | 39, 238; 228 | 21, 112 | 36, 237 | 5.2, 67.7 | 0.7, 18.6 | 732 + 390; 68 |
| zone-fails | 40075 | 69, 3457; 15335 | 14, 96 | 22, 149 | 4.2, 56.7 | 0.7, 13.3 | 684 + 497; 54 |
| zone-down-1 | 39968 | 50, 5145; 2277 | 14, 81 | 22, 195 | 4.0, 52.1 | 0.6, 15.1 | 576 + 391; 52 |
| zone-down-2 | 40021 | 48, 750; 348 | 15, 65 | 22, 163 | 3.9, 40.6 | 0.7, 10.9 | 573 + 387; 56 |
| zone-returns | 39941 | 48, 270; 183 | 21, 94 | 30, 180 | 4.4, 52.4 | 0.7, 17.1 | 1018 + 437; 122 |
| catch-up | 40004 | 39, 141; 127 | 19, 72 | 25, 138 | 4.2, 40.4 | 0.7, 10.7 | 882 + 398; 115 |
| 60k | 59413 | 47, 207; 190 | 23, 135 | 40, 291 | 5.0, 70.1 | 0.7, 13.9 | 626 + 309; 84 |
| 80k | 79751 | 71, 795; 721 | 35, 186 | 56, 390 | 6.0, 93.3 | 0.7, 15.9 | 551 + 264; 79 |
| 100k | 98282 | 182, 2245; 2228 | 80, 267 | 110, 384 | 7.4, 120.2 | 0.8, 19.1 | 550 + 261; 80 |

| Phase | Confirm p50 of the load machines, ms: median, 90%, last | Their p99 | Median busy, % | The last: busy, steal, %; p99 of generator lag; of the probe, ms |
| --- | --- | --- | --- | --- |
| warmup | 29, 36, 58 | 82, 108, 237 | 34 | 81, 53; 36; 95 |
| steady-1 | 37, 47, 130 | 97, 147, 827 | 52 | 88, 52; 236; 215 |
| steady-2 | 38, 46, 156 | 100, 200, 831 | 50 | 92, 57; 258; 301 |
| zone-fails | 63, 76, 332 | 3211, 4424, 5341 | 51 | 47, 1; 2; 26 |
| zone-down-1 | 46, 70, 227 | 4424, 8454, 13042 | 48 | 62, 14; 23; 72 |
| zone-down-2 | 47, 51, 109 | 729, 897, 1098 | 48 | 42, 3; 2; 40 |
| zone-returns | 47, 54, 141 | 191, 246, 659 | 51 | 92, 53; 199; 176 |
| catch-up | 38, 44, 85 | 93, 184, 307 | 49 | 86, 43; 59; 135 |
| 60k | 47, 52, 120 | 125, 152, 1090 | 59 | 90, 47; 281; 195 |
| 80k | 69, 79, 590 | 209, 420, 2851 | 71 | 98, 51; 1049; 335 |
| 100k | 169, 212, 1737 | 557, 1090, 21103 | 84 | 99, 51; 1606; 357 |

| Phase | Node's thread, % of a CPU: median, 90%, most | User, kernel, run queue | In a round, waiting for the tick, for the disk, for input | Gateway links, peer links, store | Disk busy, % | Segments/s | Steal, %: median, 90%, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| warmup | 35, 37, 38 | 22, 12, 6 | 37, 36, 23, 2 | 25, 0, 11 | 22 | 59806 | 6, 27, 40 |
| steady-1 | 32, 37, 44 | 27, 6, 8 | 36, 41, 19, 2 | 33, 16, 13 | 19 | 94984 | 4, 22, 63 |
| steady-2 | 32, 36, 49 | 27, 6, 9 | 35, 39, 19, 2 | 30, 19, 16 | 22 | 96120 | 5, 23, 61 |
| zone-fails | 42, 45, 54 | 36, 6, 12 | 49, 33, 17, 1 | 48, 24, 21 | 24 | 101925 | 1, 9, 50 |
| zone-down-1 | 38, 40, 48 | 33, 5, 11 | 43, 35, 20, 2 | 37, 22, 19 | 25 | 99400 | 3, 10, 53 |
| zone-down-2 | 38, 41, 46 | 33, 5, 11 | 44, 34, 21, 2 | 35, 22, 21 | 27 | 96861 | 3, 19, 24 |
| zone-returns | 52, 57, 67 | 38, 10, 12 | 65, 22, 13, 2 | 29, 27, 23 | 33 | 103932 | 4, 20, 35 |
| catch-up | 40, 44, 52 | 31, 6, 10 | 45, 35, 18, 2 | 27, 24, 23 | 30 | 96601 | 4, 10, 30 |
| 60k | 39, 43, 51 | 34, 5, 10 | 44, 36, 18, 2 | 33, 27, 26 | 29 | 118424 | 2, 11, 54 |
| 80k | 48, 56, 63 | 42, 5, 13 | 57, 24, 15, 2 | 38, 31, 31 | 32 | 145465 | 2, 18, 50 |
| 100k | 62, 70, 83 | 55, 7, 14 | 74, 13, 9, 1 | 46, 38, 37 | 38 | 169977 | 2, 9, 53 |

| Phase | Half of the machines had finished, s | 90% | The last |
|---|---|---|---|
| The returning zone's ten nodes have 99% of the cells that they repair | 105 | 110 | 115 |
| The drain | 58 | 61 | 62 |

## The answers

1. **The rate held through the outage, and the median is 1.9 times the probe's without a fault. The p99 with the zone down is worse than in the earlier run:** 3.5, 5.1 and 0.75 s against 2.6, 0.6 and 0.2.
   In `zone-down-1` the host of one remaining node stole 50% of its time, and up to 66%. Its commits took 38 ms, and the others' at most 4. Without the third zone its shards need it for every write, and coordinators refused 3,400 writes a second as overloaded, which devices repeated.
   In the next phase it lost 22%, and they refused 240. That fits [90.1](../bugs/bug-90.1-throttled-node-is-worse-than-a-dead-one.md), but one run on other machines cannot rule out a regression.
2. In the first 30 s the nodes failed no write, so the 540 a second did not recur. This run had the same symptom later beside a starved node, so that is their likely cause, which was not checked.
   The gateways still rejected 910 connections a second, all by their rate limit. So 71.1 was not the cause of those: about 140,000 devices of the silent gateways reconnect within 20 s.

My wrong guess was that both figures came from the failover's handshakes.
