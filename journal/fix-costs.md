# What the fixes of 0.3.0 cost in speed

0.2.0 (577de05) against 2aad01f, alternately, three runs each, on an otherwise idle 32-core EPYC. The workload is `reference.toml` with `--rate-scale 3` on three
local nodes, built without LTO and with 16 codegen units. The figures are of the peak phase. No run had a violation.

| | 0.2.0 | 2aad01f |
|---|---|---|
| Confirmed sends/s per core | 2,775, 3,127, 3,028 | 2,772, 2,686, 2,923 |
| p99 confirmation, ms | 48.6, 27.6, 36.4 | 44.8, 39.7, 42.8 |
| p99 delivery, ms | 25.1, 19.1, 19.7 | 21.2, 24.2, 20.7 |
| CPU of the nodes, s | 92.0, 81.5, 84.8 | 93.5, 96.1, 88.4 |
| CPU of the gateway, s | 36.3, 32.4, 32.8 | 35.0, 36.4, 33.4 |
| CPU of the simulated devices, s | 209, 186, 190 | 257, 262, 247 |
| Written per send, kB | 51.7, 51.8, 51.3 | 52.0, 52.2, 51.6 |

By the medians, the relay confirms 8% fewer sends per core, p99 confirmation is 6 ms longer, and devices use 35% more CPU. The ranges overlap in every row but that of the devices.
The vCPUs waited 36, 4 and 20 s for their host in the runs of 0.2.0, and under 3 s in the others, so the costs may be understated.

fe3fb6f, with only the fixes of groups 1 to 7, 11 and 14 and the second fsync of 8.1, had cost 5%, 3 ms and 16%. The devices' further increase was not profiled.
