# 0.5.0 against 0.4.0 on one machine

A VM with 32 AMD EPYC vCPUs and one disk, which ran nothing else. The builds alternate, without LTO and with default settings. *Waited* is the time for which the vCPUs waited for the host during a run.

## The reference mix

`sorrel-sim run` with 16,000 devices and every sender online, against "Record two open failures of the notes profile": three nodes for 45 s at 7,000 sends/s, and thirty for 70 s at 5,000. All runs drained without a violation.
A cell has the five runs in order. In the first two of each build the vCPUs waited 375 to 919 s, and in the others at most 12. Latencies are of blobs up to 24 KB.

| | Build | Nodes and gateways, µs | Disk, KB | Confirm p50, ms | p99 | Worst window's p99 |
|---|---|---|---|---|---|---|
| 3 nodes | 0.4.0 | 539, 452, 431, 422, 437 | 60 to 62 | 32, 18, 18, 17, 18 | 1,770, 35, 34, 31, 32 | 4,424, 41, 37, 35, 33 |
| | Now | 539, 439, 418, 415, 449 | 60 to 62 | 64, 15, 14, 14, 15 | 1,532, 50, 25, 26, 27 | 3,506, 166, 28, 32, 29 |
| 30 nodes | 0.4.0 | 1,284, 1,635, 1,153, 1,256, 1,237 | 84 to 92 | 15, 33, 14, 15, 14 | 36, 1,098, 24, 348, 26 | 55, 2,982, 27, 848, 35 |
| | Now | 1,281, 1,263, 975, 980, 1,028 | 63 to 64 | 27, 27, 18, 18, 18 | 272, 105, 27, 27, 27 | 791, 151, 30, 28, 29 |

| Goal | Result |
|---|---|
| 0.67 of the CPU | **Missed:** 1.00 on three nodes and 0.82 on thirty. [Kernel work](../decisions/link-costs.md) and [commits](../decisions/store-costs.md) stand in the way. |
| 66 KB on 30 nodes | Met |
| A worst window of 50 ms in each of five runs | Met in the three undisturbed runs, and **missed** in the other two |

**Two costs.** On thirty lightly loaded nodes the median is 3 ms higher, which is the price of [longer sparse ticks](../decisions/rounds-within-a-tick.md#longer-sparse-ticks). And a simulated device takes 8 to 13% more CPU per send than in 0.4.0,
1,520 to 1,680 µs in the undisturbed runs. That is probably the protocol's fixes, and was not traced.

## Against Valkey

`benchmarks/compare-peers --systems sorrel valkey --repeats 1 --seconds 6`, with "Name the pruned predecessor of a copy as history". A cell has the first rate that passed, and the servers' µs per send.
Four of the six runs reached my time limit of 240 s, because they started too high and backed off many times. Nothing was repeated.

| Build | Waited, s | Sorrel, 512 B | Valkey | Ratio | Sorrel, 2 KiB | Valkey | Ratio |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 64 | 17,200; 117 | 56,000; 61 | 0.52 | | | |
| Now | 426 | 13,800; 159 | 22,900; 105 | 0.66 | | | |
| 0.4.0 | 1 | 13,800; 130 | 70,000; 61 | 0.47 | 6,200; 288 | | |
| Now | 0 | 21,500; 124 | 70,000; 64 | 0.51 | 9,700; 212 | 22,400; 127 | 0.60 |
| 0.4.0 | 82 | 11,000; 171 | 70,000; 60 | 0.35 | | | |
| Now | 76 | 17,200; 175 | 56,000; 81 | 0.46 | 15,200; 216 | 22,400; 160 | 0.74 |

**The goal of 1.3 is missed, at about 0.5.** The [log as the memory tier](../decisions/store-costs.md) and [borrowed views](../decisions/core-representation.md) were not built, and their estimated gains would not reach it.
One gateway thread may also [cap the rate](../decisions/link-costs.md), which was not confirmed on this machine.

Two overloaded trials of the new build ended with a wrong count of stored copies: 395,443 of 421,150, and 181,190 of 181,189. The expected count includes sends that were never confirmed, and an unprocessed ack leaves a copy.
Those would explain both, but the trials' other counts were not kept. No trial of 0.4.0 at such a rate got that far.
