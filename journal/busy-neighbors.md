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
