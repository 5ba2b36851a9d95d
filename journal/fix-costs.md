# What the fixes of 0.3.0 cost in speed

0.2.0 (577de05) against fe3fb6f, alternately, three runs each, on an otherwise idle 32-core EPYC. The workload is `reference.toml` with `--rate-scale 3` on three
local nodes, built without LTO. The figures are of the peak phase. No run had a violation.

fe3fb6f has the fixes of groups 1 to 7, 11 and 14, and the second fsync of 8.1. It lacks those of 8.3 to 8.7 and of group 9.

| | 0.2.0 | fe3fb6f |
|---|---|---|
| Confirmed sends/s per core | 3,033, 3,258, 3,261 | 3,067, 3,098, 3,150 |
| p99 confirmation, ms | 50.2, 28.2, 28.5 | 31.6, 33.0, 31.1 |
| p99 delivery, ms | 34.8, 20.1, 20.4 | 21.5, 21.6, 21.0 |
| CPU of the nodes, s | 83.5, 78.3, 77.9 | 84.2, 83.8, 82.5 |
| CPU of the gateway, s | 33.9, 31.0, 31.3 | 32.0, 31.2, 30.6 |
| CPU of the simulated devices, s | 207, 195, 194 | 230, 226, 224 |
| Written per send, kB | 47.2 | 49.2 |

By the medians, the relay confirms 5% fewer sends per core, p99 confirmation is 3 ms longer, and devices use 16% more CPU. The ranges of the first three rows overlap.
