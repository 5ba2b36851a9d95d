# Overloads and a slow node, on real processes

`benchmarks/overload-matrix` on an otherwise idle VM with 32 AMD EPYC vCPUs, without LTO: three nodes, two gateways, default settings and no quota. Every sender is online, and latencies are of blobs up to 24 KB.
A cell has three runs in order, each with a new seed. Every run on that machine drained without a violation.

## Overload

The goals are a goodput above 80% of the capacity, and normal latency within 1.5 times what the backlog needs, plus 10 s. **Groups of 50 miss both** ([90.2](../bugs/bug-90.2-large-groups-lose-goodput.md)).
The reference mix meets them without a fault, and missed each once with a zone down.

Each node's main thread gets about 8% of a CPU beside a busy loop, and its full speed for the drain. *Down* pauses one node for the whole run, but no gateway. The reference mix has 5,300 devices, and *fifty* is 23 groups of 50 with blobs up to 24 KB.
The *capacity* is the highest step of one ramp that confirms 95% of its sends with a median of at most 500 ms. In the table's order it was 727, 714, 57 and 49 sends/s on a9f77e36, and both builds got those rates.
It is imprecise: the same ramp gave 718, 623, 58 and 19 on fa92c3b5, and another seed gave 981, 789, 85 and 63 on aeb6ad31.

The overloads last 20, 10 and 5 s, between phases at 0.3 times the capacity. Because bursts take time, "10" was 8.6 to 9.7 and "3" was 2.7 to 3.2. Goodput is a share of the capacity: during the overload / including the time that its backlog needs.
*Normal* is the time from the overload's end until two consecutive 5-second windows have a confirm p99 within twice the earlier one. A dash means that this had not happened by the end, 12 to 14 s after the limit.

| | Load; limit | a9f77e36: goodput, % | Normal, s | fa92c3b5: goodput, % | Normal, s |
|---|---|---|---|---|---|
| Reference | 1.5; 31 s | 147/110, 133/109, 135/111 | 5, 5, 10 | 149/110, 147/109, 130/110 | 0, 0, 15 |
| | 3; 53 s | 183/108, 189/106, 148/104 | 10, 15, 30 | 147/108, 154/106, 169/108 | 15, 20, 25 |
| | 10; 106 s | 203/105, 116/104, 127/105 | 30, 40, 65 | 131/105, 163/104, 117/104 | 30, 40, 65 |
| Reference, down | 1.5 | 142/110, 117/104, 121/107 | 5, 15, 15 | 134/110, 124/107, 100/92 | 10, 15, – |
| | 3 | 164/107, 159/106, 115/85 | 15, 25, – | 133/107, 140/100, 119/92 | 25, 45, – |
| | 10 | 168/105, 114/103, 56/88 | 40, 60, 105 | 109/105, 97/98, 90/82 | 55, 75, – |
| Fifty | 1.5 | 160/119, 131/116, 139/104 | 0, 5, 0 | 152/119, 155/116, 128/104 | 0, 0, 5 |
| | 3 | 103/115, 129/112, 61/101 | 15, 10, 25 | 92/115, 103/112, 98/101 | 20, 15, 15 |
| | 10 | 32/112, 48/106, 29/105 | 50, 40, 55 | 30/111, 28/106, 30/105 | 45, 50, 50 |
| Fifty, down | 1.5 | 87/77, 67/59, 113/103 | 20, –, 5 | 87/107, 78/97, 79/97 | 10, 15, 10 |
| | 3 | 54/47, 63/50, 43/36 | –, –, – | 42/41, 49/50, 40/41 | –, –, – |
| | 10 | 34/62, 32/57, 26/37 | 80, 85, 90 | 20/46, 40/84, 24/35 | 95, 65, – |

The vCPUs waited 2, 124 and 43 s for their host in the runs of a9f77e36, and 52, 10 and 191 s in the others. The generator's lag had a p99 of up to 1.7 s at 10 times, and at most 0.5 s otherwise.
After latency was normal, single windows of a9f77e36 still reached 1.4 s, and one of fa92c3b5 3.2 s. That was not traced.

A trial of aeb6ad31 at the higher capacities gave, for 1.5, 3 and 10 times: reference 137/109, 141/104, 120/104; down 128/109, 134/106, 153/104; fifty 130/106, 64/92, 36/84; down 76/75, 43/34, 23/38.
Its last setup did not become normal after 3 times either.

## A slow node

The nodes run at full speed, with 11,300 devices. One is then killed, or its main thread gets a quarter of a CPU. The goal is at most twice the confirm p99 of the kill.
**At 4,300 sends/s it is missed, at 2.9 to 3.1 times** ([90.1](../bugs/bug-90.1-throttled-node-is-worse-than-a-dead-one.md)).

| Sends/s | Build | First 5 s: slow, ms | Dead | Next 20 s: slow | Dead |
|---|---|---|---|---|---|
| 1,300 | fa92c3b5 | 44, 20, 19 | 38, 33, 42 | 36, 24, 21 | 21, 23, 19 |
| | aeb6ad31 | 23, 20, 19 | 33, 57, 40 | 31, 20, 19 | 20, 19, 19 |
| 4,300 | fa92c3b5 | 377, 187, 385 | 110, 68, 60 | 344, 200, 191 | 26, 24, 21 |
| | aeb6ad31 | 251, 227, 245 | 144, 131, 70 | 208, 168, 237 | 27, 22, 19 |
| | dcd9fbb6, after the last fix of 32.10 | 102, 69, 74 | 146, 75, 105 | 77, 72, 56 | 27, 23, 19 |

The last row ran later, on another such VM. Its delivery p99 in the 20 s was 356, 135 and 36 ms, against 13 to 20.

## The send path

Three nodes at 7,000 sends/s, as in [the earlier comparison](cost-of-later-fixes.md), with three seeds and no warm-up. The gateways' stamps, the deadline of forwarded writes and the order of uploads cost nothing measurable.

| | fa92c3b5 | dcd9fbb6 |
|---|---|---|
| CPU of nodes and gateways per send, µs | 435, 453, 514 | 440, 448, 503 |
| Confirm p50, ms | 14.4, 14.4, 15.0 | 14.9, 14.3, 14.7 |
| Confirm p99, ms | 37.9, 28.8, 34.0 | 28.7, 27.5, 31.4 |
| p99 of the worst window, ms | 67.6, 32.5, 63.0 | 29.7, 33.0, 59.6 |
| Disk per send, KB | 56.1, 63.5, 80.3 | 55.9, 63.5, 80.6 |
