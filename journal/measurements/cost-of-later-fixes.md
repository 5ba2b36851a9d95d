# What the fixes after the speed changes cost a send

Votes gained process tags, and devices check their last token and marker. I ran 6c911475 and ac8ea47f alternately on a quiet machine, after one warm-up of each: three nodes, 6,966 sends/s, no LTO.
ac8ea47f still had the check of the peers' clocks, which was reverted later.

| | 6c911475 | ac8ea47f | Ratio of the medians |
|---|---|---|---|
| CPU of nodes and gateway per send, µs | 453, 421, 408 | 430, 454, 430 | 1.02 |
| Confirm p50, ms | 14.5, 13.9, 13.7 | 14.0, 14.5, 14.0 | 1.01 |
| Confirm p99, ms | 27.4, 25.1, 24.7 | 27.6, 27.1, 26.1 | 1.08 |
| p99 of the worst window, ms | 31.7, 27.3, 26.5 | 59.1, 30.3, 28.4 | 1.11 |
| Disk per send, KB | 62.2, 62.4, 62.3 | 62.3, 62.2, 62.1 | 1.00 |

No run had a violation. The difference in CPU is within the spread of the runs. The window of 59 ms was not traced; the warm-up of 6c911475 had one of 69 ms.
