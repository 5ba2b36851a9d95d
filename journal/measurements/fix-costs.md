# What the fixes of 0.3.0 cost in speed

0.2.0 (577de05) against 53720ff, alternately, three runs each, on an otherwise idle 32-core EPYC. The workload is `reference.toml` with `--rate-scale 3` on three
local nodes, built without LTO and with 16 codegen units. The figures are of the peak phase. No run had a violation.

| | 0.2.0 | 53720ff |
|---|---|---|
| Confirmed sends/s per core | 2,311, 2,348, 2,054 | 2,201, 2,237, 2,042 |
| Offered sends/s per core (`sends_per_core_s`) | 3,087, 3,138, 2,745 | 2,941, 2,989, 2,729 |
| p99 confirmation, ms | 36.9, 27.4, 41.2 | 30.2, 36.4, 35.8 |
| p99 delivery, ms | 22.9, 19.1, 23.6 | 20.0, 20.2, 21.9 |
| CPU of the nodes, s | 82.7, 81.4, 92.6 | 87.9, 86.4, 94.4 |
| CPU of the gateway, s | 32.6, 32.0, 37.1 | 33.2, 32.7, 36.1 |
| CPU of the simulated devices, s | 192, 186, 208 | 252, 248, 269 |
| Written per send, kB | 51.8, 52.1, 51.6 | 52.4, 52.2, 51.9 |

By the medians, the relay confirms 5% fewer sends per core, p99 latencies have not increased, and devices use 31% more CPU. The ranges overlap in every row but that of the devices.
In the third runs the vCPUs waited 22 s and 12 s for their host, and under 4 s in the others.
The simulated devices store their entries in memory, so the costs of the fixes to `device.sqlite` are not included. Neither are the later fixes of 20.231, 20.233 and 20.342.

Earlier commits had cost the relay 5% and the devices 16% (fe3fb6f, with only the fixes of groups 1 to 7, 11 and 14 and the second fsync of 8.1), and 8% and 35% (2aad01f). The devices' increase since fe3fb6f was not profiled.
