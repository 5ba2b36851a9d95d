# 19.3 Tests that failed once without a known cause

**Found by** models that ran the tests under load. Each was then repeated at a load average of 60 to 200 on 32 cores.

| Test | First seen | Repeats | Result |
|---|---|---|---|
| `returns_space_of_pruned_blobs_to_file_system` | Once | None of 402 failed | Not reproduced. The cause is unknown. |
| `recv` at 24 kbit/s behind a 10 s queue | 8 of 28, in one batch | None of 28 failed, with `tbf`. 300 kB took 115 or 116 s, and 600 kB 229 or 230 s. | Not reproduced. That batch probably met a stall of the machine. |
| Recovery from one survivor | Once in about 85 | 5 of 177 timed out, all in a command | 20.208. That cause is newer than the first failure, which did not recur. |
| Short writes beside greedy connections | 1 of 2 | 3 of 57 failed | 20.204 |
| Additions of devices that are destroyed while offline | Once, during these runs | | 20.206 |
