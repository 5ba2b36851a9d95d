# 1,000 nodes

## The question

Do 1,000 nodes in 31 pods work with the new start rule and data path, through ten kills, a zone that is cut off, and a restart of everything? Does a send cost at most 1.4 times
what it does on 30 nodes, at the same load per node?

One machine ran 99 nodes in three pods through those faults, drained and without a violation. It cannot answer the question: a node takes 0.044 cores at 5 sends/s, so 1,000 need
more than its 32 cores when they are almost idle, and three pods have 2 counterparts per node where 31 have 30.

The smallest cluster: at 20 sends/s per node, ten nodes and the virtual network take about 2 cores. So the baseline needs 3 machines of 4 cores and one for the load, and tells
how many cores the 99 machines of the large run need. Its generators and gateways need about 60 cores, or 12 machines of 8.

The baseline's relay machines were 60% busy, so the large run needs 4 cores too. Its load machine of 2 cores was saturated, so the baseline is repeated beside the large run.

## First run: it works, but three blobs are never reported delivered

`workloads/thousand-nodes.toml` on 17fbd778 without LTO, with default settings: 1,000 nodes in 32 pods on 99 machines, 96 gateways, and 140,140 connected of 200,000 simulated devices.
The zone's 33 machines were cut off from the network. The cluster formed in 6 s, and cost 100 core-hours.

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Nodes + gateways, µs | Round trip p50, p99, ms | Fsync p50, p99, ms | Busy %, median, most: nodes; others | Most steal, % |
|---|---|---|---|---|---|---|---|
| warmup | 19118 | 264, 2884; 5341 | 7162 + 511 | 47.8, 204.3 | 1.2, 26.9 | 83.2, 94.9; 71.0, 97.6 | 59.5 |
| steady | 20050 | 270, 1253; 1638 | 6896 + 506 | 52.5, 217.2 | 1.2, 25.5 | 83.6, 95.7; 72.4, 97.5 | 57.5 |
| kill | 20032 | 291, 1130; 1130 | 7013 + 534 | 53.5, 226.4 | 1.3, 28.7 | 85.0, 94.9; 74.0, 89.8 | 57.3 |
| return | 19924 | 268, 1270; 1114 | 6981 + 533 | 51.6, 225.2 | 1.2, 25.4 | 84.0, 95.7; 74.8, 91.9 | 63.9 |
| zone-down | 20128 | 291, 1442; 1098 | 5225 + 534 | 33.4, 1005.2 | 0.8, 19.6 | 79.6, 94.3; 74.9, 86.4 | 48.8 |
| zone-returns | 20130 | 211, 1581; 1925 | 6908 + 528 | 41.9, 190.9 | 1.2, 29.4 | 81.8, 95.6; 75.0, 85.9 | 65.0 |
| restart | 19842 | 297, 2556; 3490 | 6626 + 616 | 35.9, 204.2 | 1.1, 29.1 | 83.8, 96.5; 78.5, 99.3 | 66.4 |
| recovery | 19993 | 250, 885; 905 | 7005 + 532 | 49.8, 214.5 | 1.3, 29.8 | 84.3, 97.2; 75.7, 89.8 | 69.4 |

The baseline ran at the same time: 30 nodes on three such machines, 3 gateways, and 600 sends/s.

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Nodes + gateways, µs | Round trip p50, p99, ms | Fsync p50, p99, ms | Busy %, median, most: nodes; others | Most steal, % |
|---|---|---|---|---|---|---|---|
| steady | 602 | 21, 65; 72 | 5750 + 479 | 4.1, 27.0 | 0.9, 16.2 | 60.3, 80.2; 56.6, 70.8 | 41.3 |

**A send costs 1.19 times as much.** Both figures are high, because at 20 sends/s nearly every message has a packet and a wake-up of its own. A third of the baseline's
peer traffic is loopback, and all of the large run's is tunnelled, so its machines were 84% busy and not 60%. That was my mistake in sizing. The bare round trip then had a median of 52 ms,
so the latencies say little. No fault raised the p99 above 2.6 s, and after the restart of everything the devices were synced in 3.6 s at p99.

All 25,765,454 copies were received once and in order. **But the drain did not finish:** three of 6,390,477 blobs, in one group of 50, were not reported `delivered` after 110 s, and I stopped it (bug 24.300).
`status` also warned that 88 serving gateways had not reported (bug 24.301).

## Second run

The first did not drain, one cause of bug 24.300 is fixed, and the handling of overload has changed in every program since. So the question stands. The relay machines get 6 cores.

**It drained without a violation,** on a528e262: all 6,390,477 blobs were received and reported delivered.

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Nodes + gateways, µs | Round trip p50, p99, ms | Fsync p50, p99, ms | Busy %, median, most: nodes; others | Most steal, % |
|---|---|---|---|---|---|---|---|
| warmup | 18385 | 179, 4014; 4424 | 8787 + 550 | 17.4, 179.6 | 0.8, 11.5 | 59.1, 87.4; 72.2, 91.6 | 49.6 |
| steady | 19869 | 1114, 10551; 18219 | 9264 + 571 | 53.7, 534.1 | 0.8, 12.0 | 66.5, 91.3; 78.4, 97.5 | 52.6 |
| kill | 20486 | 803, 7045; 20316 | 8748 + 587 | 50.0, 455.3 | 0.8, 13.0 | 64.8, 90.4; 80.5, 97.0 | 57.0 |
| return | 19893 | 803, 6455; 11731 | 9031 + 596 | 49.5, 430.6 | 0.8, 12.4 | 65.7, 91.0; 80.8, 93.5 | 60.1 |
| zone-down | 19985 | 1098, 11403; 17302 | 6606 + 714 | 29.7, 1002.5 | 0.7, 13.0 | 61.7, 90.8; 86.3, 98.3 | 58.6 |
| zone-returns | 20633 | 88, 2425; 2458 | 7588 + 514 | 13.4, 145.8 | 0.8, 12.6 | 59.4, 90.1; 78.0, 95.8 | 56.0 |
| restart | 19314 | 688, 9175; 13500 | 8119 + 661 | 13.0, 315.6 | 0.7, 8.3 | 61.0, 87.2; 85.4, 98.7 | 51.2 |
| recovery | 20207 | 1008, 8978; 14025 | 9194 + 598 | 52.6, 633.7 | 0.8, 9.2 | 66.3, 86.5; 84.0, 96.2 | 41.9 |

The baseline, at the same time:

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Nodes + gateways, µs | Round trip p50, p99, ms | Fsync p50, p99, ms | Busy %, median, most: nodes; others | Most steal, % |
|---|---|---|---|---|---|---|---|
| steady | 602 | 14, 33; 35 | 5882 + 388 | 2.9, 10.1 | 0.6, 4.5 | 37.4, 61.3; 46.0, 52.2 | 27.9 |

**A send now costs 1.57 times as much, which misses the 1.4, and the latency is eight times that of the first run.** More cores were the wrong remedy: a machine's network has one thread, and ten nodes saturate it.
The round trip's p99 rose from 217 to 534 ms. Nodes with more CPU batch less, deferred pushes had been deleted, and a slow network causes hedges, but I did not separate those causes.
The two ratios, 1.19 and 1.57, are single runs of different builds. A run with five nodes per machine would tell how much is the network's.
