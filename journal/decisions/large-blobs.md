# Large blobs

## Problem

On 30 machines, blobs above 24 KB had a p99 confirm of 0.7 to 1.3 s, where small ones had 88 ms. The slow ones are those for large
groups: by the mix, the 99th percentile is 10 to 15 MB of copies. A device had at most 1,024 cells open, so that took 10 to 15 round trips.
Each MiB also reached two coordinators at once, ahead of other devices' writes.

## Upload

- The window starts at 1,024 cells and doubles per round trip up to 3,584, while responses wait under 150 ms. It returns to 1,024
  when the upload ends, and slow links never exceed that.
- The gateway reads a connection at 96 MiB/s, in bursts of 256 KiB. The limit existed, but its bucket held one second.

Three nodes with `batch_interval_us = 8000`, for a median confirm of 20 ms; 3,000 devices and 300 sends/s for 60 s. It is the reference
mix with 1% of large blobs, 198 per run. The builds of a round ran at the same time, on a machine at a load average of 109 to 165.

| p99 confirm, ms, by round | Large blobs | Small blobs |
|---|---|---|
| Before | 379, 414, 469 | 64, 52, 72 |
| **Now** | 287, 276, 465 | 79, 51, 83 |
| Paced at 48 MiB/s | not run, 379, 465 | not run, 50, 76 |

The window and the pacing were measured only together. In the third round, and in a run with a median confirm of 10 ms (391 against
377 ms), the change gained nothing; the generator's CPU is the likely limit there. **Pacing showed no gain for small blobs**, which
were slower in two rounds of three. At 300 sends/s the nodes have no queue to protect. It stays as the bound on what the wider window
sends at once. On 30 machines the p99 of large blobs is now 460 to 750 ms, so **the goal of 400 ms is missed**.

| Not built | Why not |
|---|---|
| A window of 7 MiB | It saves two of six round trips at the 99th percentile, but doubles the queue in a node that is slower than the pacing. |
| A window that follows queueing delay, as in LEDBAT | A device has no sample before its first burst, and an upload lasts under ten round trips. |
| One stored copy per group | Its readers would identify the group. |

## Download

Nothing overtakes pushed cells, so a response waits behind a subscription's whole credit. That was 256 cells plus the cells of the last 4 s,
or 270 s at 8 kbit/s. **Wrong guess:** lowering the constant is enough. A push of 64 cells arrives as one message, so counting the cells of 4 s
overestimates a slow link by a whole push.

The credit now follows a rate sample that lasts from a grant to the first cell that needed it. It starts at 32 cells and grows at most
eightfold per round trip. The figures are from the link model in the tests of `credit_window.rs`.

| Link | Longest wait behind pushes | Cost |
|---|---|---|
| 8 kbit/s | 32 s, from over 256 s | Up to 15% of the throughput at 5 s of round trip |
| 24 kbit/s; 1 Mbit/s | 11 s; 6 s | |
| Fast | | About one more round trip for a blob above 32 cells |

A start of 16 cells would halve the first row, but delay blobs of 24 KB on every link.
