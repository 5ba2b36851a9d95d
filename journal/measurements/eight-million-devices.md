# Eight million devices and their storm

## The question

Do 30 nodes confirm 40,000 sends/s for 8 million devices, with cold channels and a connection for each online device? After an outage, with an hour of traffic in the outboxes,
is each returning device synced within 30 s at p99, and do live sends keep a p99 confirm of 250 ms?

`workloads/scale.toml` returns all 3.7 million online devices in five minutes, where the brief has 2 million. An hour of traffic is taken at the day's mean, 4,630 sends/s, or 16.7 million blobs.

The runs below used that file as of 828fdbcb, with a peak of 120 s, no ramp, and `interrupted_share = 0.1` instead of 0.85. That was easier than the file of 0.4.0, so the tree has those three back. Nobody has run that version at full size.

**One machine** ran 1/250 of it on four nodes, drained and without a violation. From the interruption to the end of the drain the devices uploaded 1,129 MB, and 1,131 MB with `--skip-outages`.
That ratio of 1.0 is a count, and needs no more machines. The rest does: the connections alone need 160 GB and 190 processes' file descriptors.

**A fifth of it** comes first: 6 nodes of 4 cores and 10 load machines of 8. That has a node's full share of mailboxes, cold channels and subscriptions, but [not its packets](scale-run.md).
It shows what saturates first, and sizes the full run.

## A fifth of it: the relay collapses under overload

One run on 17fbd778 without LTO, with 50 gateways, and 748,000 connected of 1.6 million simulated devices. I stopped it after six minutes of drain, so nothing was checked for loss.

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Nodes + gateways, µs | Round trip p50, p99, ms | Fsync p50, p99, ms | Busy %, median, most: nodes; others | Most steal, % |
|---|---|---|---|---|---|---|---|
| warmup | 3755 | 23, 93; 109 | 894 + 1068 | 3.7, 31.1 | 0.5, 6.8 | 38.4, 61.5; 45.1, 74.3 | 49.4 |
| peak | 7817 | 38, 643; 696 | 680 + 598 | 3.8, 28.5 | 0.6, 6.3 | 49.8, 74.6; 52.5, 85.2 | 55.2 |
| kill | 5999 | 3752, 71827; 73400 | 1145 + 1069 | 3.8, 30.0 | 0.5, 4.1 | 55.0, 68.0; 61.7, 87.9 | 52.3 |
| pause | 4238 | 20709, 58720; 58458 | 1643 + 1535 | 3.6, 22.6 | 0.6, 4.5 | 54.4, 66.2; 61.2, 86.6 | 44.5 |
| interruption | 2942 | 10617, 30015; 30015 | 2591 + 2067 | 3.9, 25.2 | 0.7, 7.4 | 56.6, 72.1; 58.3, 85.5 | 46.5 |
| outage | 0 | 0, 0; 0 | 0 + 5537500 | 3.4, 16.8 | 0.6, 3.5 | 1.2, 7.2; 35.3, 80.2 | 51.0 |
| storm | 6825 | 16122, 482345; 505414 | 1185 + 1006 | 3.4, 25.8 | 0.7, 12.0 | 59.7, 82.7; 56.0, 96.7 | 55.6 |
| after | 5986 | 68682, 381682; 383779 | 1340 + 1248 | 3.0, 22.6 | 0.5, 7.6 | 53.5, 71.1; 59.6, 93.3 | 31.8 |

At the peak the node's thread was 72% busy. The loss of one node of six saturated it, and **the confirmed rate fell by half** instead of by a sixth. The same happened in the storm, and lasted through the drain:

| Per second | Peak | Storm, at 580 s | Drain, at 850 s |
|---|---|---|---|
| Writes at the gateways; of those, failed | 39,000; 0 | 56,000; 25,000 | 62,000; 32,000 |
| Mean time of a write, s | 0.03 | 6.2 | 5.7 |
| Control cells from devices | 3,000 | 17,000 | 65,000 |
| Duplicate cells at the nodes | 270 | 37,000 | 95,000 |
| Comparisons; listed cells | 3,700; 27 | 22,000; 130,000 | 20,000; 134,000 |

So [bug 23.300](../bugs/bug-23.300-repair-sustains-an-overload.md) has more causes than repair: the relay executes writes that have timed out, and devices send more when writes fail.

## The full run

With those causes fixed, 30 nodes [carry the peak through the loss of a zone](peak-on-thirty-machines.md#third-run). The fifth had its load machines half busy, so the full run has 48 of them, with 240 gateways, and 30 nodes of 6 cores.

**It drained without a violation.** One run on 9967c825 without LTO: 32,531,233 sends, and 3,736,000 connected of 8,000,000 simulated devices. It cost 200 core-hours. [Plot](scale/eight-million.svg).

| Phase | Confirmed/s | Confirm p50, p99; delivery p99, ms | Nodes + gateways, µs | Round trip p50, p99, ms | Fsync p50, p99, ms | Busy %, median, most: nodes; others | Most steal, % |
|---|---|---|---|---|---|---|---|
| warmup | 18442 | 28, 105; 108 | 978 + 1184 | 3.0, 34.1 | 0.5, 8.4 | 36.8, 77.6; 35.8, 88.3 | 61.5 |
| peak | 39163 | 35, 143; 130 | 680 + 659 | 3.9, 39.3 | 0.5, 11.2 | 46.0, 82.0; 50.1, 94.4 | 65.0 |
| kill | 40329 | 38, 167; 120 | 772 + 669 | 4.0, 38.5 | 0.6, 12.9 | 50.4, 81.5; 51.1, 93.6 | 62.1 |
| pause | 40814 | 40, 1589; 1524 | 879 + 681 | 4.1, 40.1 | 0.6, 10.9 | 52.0, 86.0; 53.1, 88.7 | 58.8 |
| interruption | 6225 | 25, 75; 66 | 3468 + 3647 | 3.0, 26.2 | 0.5, 6.5 | 39.8, 76.7; 33.2, 81.8 | 59.4 |
| storm | 52858 | 52, 334; 424 | 801 + 607 | 4.0, 40.1 | 0.7, 11.3 | 56.9, 85.6; 51.1, 98.7 | 80.7 |
| after | 18943 | 38, 379; 565 | 2065 + 1350 | 4.3, 35.2 | 0.7, 14.6 | 53.5, 83.7; 53.4, 93.9 | 55.0 |

- **The storm's catch-up meets its limit:** 0.55 s at p99 for 3.97 million returns. The slowest took 516 s, which is not explained.
- **Live sends miss theirs:** 334 ms against 250. Of the windows that I sampled, most had 115 to 200 ms; the first had 3.5 s, and some later ones 0.4 to 2 s.
- **The pause costs 1.6 s,** against 0.5 s with 600,000 devices. The paused node has nine times the subscriptions, but I did not trace it.
- The relay refused 72,000 blobs for a while from the end of the storm on, and all arrived later. The fullest of the 24 GB disks had passed the 80% from which appends are restricted.
- A send costs the gateways twice what it does in the smaller run, because each of 240 has 160 sends/s and 15,600 connections to ping.

**A wrong guess.** After the fifth, I expected the node's thread to be the limit of the storm. With link threads and without the wasted work it confirmed 52,900 sends/s, beside 12,000 connections a second.
