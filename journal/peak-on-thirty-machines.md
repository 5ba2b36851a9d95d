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
