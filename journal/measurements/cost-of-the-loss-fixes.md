# The cost of the loss fixes

**Question.** The start rule adds a byte to each vote, a tmpfs write to each commit and a durable position file. Devices gain a fourth watermark and
a table of payload hashes. Does a send cost more?

**Method.** 30 nodes and 4 gateways on one 32-core machine, at 5,000 sends/s for 70 s, with simulated devices. Release builds without LTO of
a9c595e3 (0.3.0) and d9fbf7c7 alternated three times. No run had a violation.

| Per confirmed send | 0.3.0 | d9fbf7c7 |
|---|---|---|
| CPU of nodes and gateways, µs | 2,334; 2,398; 2,494 | 2,376; 2,404; 2,446 |
| CPU of devices, µs | 1,765; 1,911; 1,857 | 1,892; 1,929; 1,889 |
| Disk writes, KB | 88; 89; 90 | 89; 89; 91 |
| p99 until confirmed, ms | 1,262; 692; 672 | 848; 868; 565 |

**Result.** The medians of CPU and disk writes are within 0.3.0's range. The latencies say nothing: the machine's CPUs waited 335 to 645 s for
their host in each run of 100 s. Simulated devices do not use SQLite, so the cost of the client's new checks is not in these figures.
