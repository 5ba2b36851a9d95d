# One busy group beside quiet ones

One group of 50 raised the p99 confirm of quiet groups from 17 to about 200 ms, at 400 sends/s or with two photos a second. The gateway's fair queue did not help, because
it starts only once the nodes have a standing queue of 60 ms.

| Option | Verdict |
|---|---|
| Lower that target | Costs capacity also when nobody is busy. Not built. |
| Let nodes serve small appends first | A busy group's appends are small too, and a commit still contains both. Not built. |
| A second window for connections that send much, steered by the mean latency | **Chosen.** Only the gateway knows who sends how much. |

## Measurements

Three nodes and two gateways on two cores, with tmpfs and an fsync of 1 ms. The quiet groups send 300 blobs a second from their own generator. Three runs of 463c02e1 on a quiet
machine, without link-time optimization and without a violation. A window of 1 GiB is as good as none.

| `worker_bulk_bytes` | Quiet p99 alone, ms | Beside 400 sends/s | Beside 2 photos/s | The busy group's p99 at 100 sends/s | Its one photo, ms |
|---|---|---|---|---|---|
| 1 GiB | 21 to 34 | 741, 101, 95 | 481, 668, 537 | 82, 56, 61 | 1,028, 672, 664 |
| **256 KiB** | 21 to 28 | **71**, 37, 32 | 39, 30, 29 | 103, 72, 82 | 1,360, 1,139, 1,352 |
| 64 KiB | 23 to 31 | 995, 40, 39 | 44, 33, 28 | 32,113, 3,408, 4,620 | 2,916, 1,802, 1,901 |

The goal was twice the p99 alone. **Five of six results meet it; the first run had 71 against 28 ms.** That run was the slowest in every variant.
The busy group overloads these two cores in every variant, and then waits for seconds. So do the largest sends of quiet groups, which count as heavy: the quiet maximum is 1.3 to 2.8 s.
A smaller minimum starves the heavy senders and gains nothing.

## Wrong guesses

- The first version let any write of a light sender start the protection. Every upload begins as a light sender, so a lone upload throttled itself. The answer to a write now decides.
- A write's size says little. With shared writes a photo's copies are small frames, so the connection's recent bytes decide.

## Later measurements

`benchmarks/operations`, `flood` and `uplink` on a build shortly after c42be565, without LTO, on tmpfs. **The machine had a load of 110 to 230,** and the runs had a raised scheduling weight, which does not protect caches or memory bandwidth.
No run had a violation. The figures are the p99 confirm of small blobs in ms, alone and beside the load.

| Load | Three runs | Goal |
|---|---|---|
| A group of 50 at 400 sends/s, seeds 1 to 3 | 28 to 63, 24 to 54, 29 to 56. Two repeats: 29 to 73, 23 to 65. | Twice: **missed in four of five** |
| The same with 2 photos/s | 28 to 40, 23 to 49, 29 to 48 | Twice: missed in one |
| `flood` at a quarter of its scale, for 30 s | 23.3 to 25.1, 23.6 to 26.4, 25.9 to 28.3 | 20%: met |
| Ten photos of 4 MB to groups of 12, beside 1,000 sends/s | 24 to 40, 24 to 36, 25 to 39 | 20%: **missed** |
| The same on an idle relay | 9 to 428, 10 to 37, 10 to 41 | 20%: **missed** |

A gateway's peak memory was 66 MiB under the flood and 165 MiB beside the photos, within its limits. The photos took 6.5 to 7.8 s on the idle relay, and 9.4 to 10.4 s on the other.

- **Beside the group of 50,** the nodes' quorum has a p99 of under 30 ms. The tail is probably the quiet population's own sends to large groups, which count as heavy: a gateway cannot tell their senders from the busy group's.
- **Beside photos on an idle relay,** the median rises from 4 to 15 ms with any window, because the nodes lengthen their ticks. Without that it is 8 ms, and p99 about 20. Five of seven first uploads to a
  new cluster had a p99 above 200 ms; the cause is not known.
- **The window took those longer ticks for a queue,** stayed at its minimum, and gave 64 heavy connections a fifth of their rate. Now a mean below 15.6 ms is never a queue, and the protection ends soon after the light writes do.

| Tried, beside the group of 50 | Quiet p99, ms | Without it, side by side |
|---|---|---|
| An occasional sender overtakes the steady ones in the fair queue (the reverted commit "Let an occasional sender overtake the steady ones by its credit") | 69, 66, 98 | 63, 54, 56 |
| With that, a connection is heavy from 512 KiB or 1 MiB instead of 256 KiB | 102; 166 | 67 |
| Window and threshold of 128 KiB | 65, 72 | 73, 65 |
