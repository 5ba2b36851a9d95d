# Repair throughput

Target: a SQLite client that missed 110,000 blobs of the reference sizes (236 MiB), all evicted, is
complete within 30 s, downloads at most 1.5 times the missing bytes, and stays under 100 MiB.
Measured with `cargo bench -p sorrel --bench repair` on 32 vCPUs of an AMD EPYC that other jobs kept at
a load average of 50 to 120. Elapsed times are therefore noisy, and CPU time is the better comparison.

## Profile

The first version took 26.0 s and 20.7 s on the baseline store, whose busiest node thread used as much
CPU as the sleeper. The sleeper's own time was 46% Ed25519, 18% kernel, 18% SQLite, 3% BLAKE3 and 2%
AES-GCM. The guess had been SQLite.

## Options

Three alternating runs of one build, on the tiered store. Each row adds one change to the row above.

| Variant | Elapsed, s | Sleeper CPU, s |
|---|---|---|
| One verification per record | 19.9, 20.9, 24.8 | 12.4, 11.7, 9.9 |
| One per run of consecutive records (chosen) | 16.7, 14.7, 13.6 | 6.8, 6.0, 5.6 |
| 16 KiB SQLite pages (rejected, see `client-storage.md`) | 15.1, 13.6, 12.3 | 5.9, 5.9, 5.3 |

Skipping signatures inside a hash chain is not enough by itself: a forwarding member could damage an
inner signature, which the receiver would store and later forward as the end of a run. So the record
hash now covers the signature. What a modified author gains is in `docs/threat-model.md`. Verifying on
several threads was rejected on paper: it saves no energy, and the state machine has no threads.

A CPU timeline also showed 2 s of idling at the start, when the sleeper had asked the destroyed author.
It now asks a peer that it has heard from after 0.3 s, once per holder that has never answered, since
doing so for every window could double the download. That gain was not measured by itself: it is
smaller than the noise here. A session shorter than 2 s with no holder online still wastes one round.

## Result

| Backlog | Version | Elapsed, s | Sleeper CPU, s | Download | Peak memory, MiB |
|---|---|---|---|---|---|
| 110,000 | both changes | 20.4, 15.9, 14.0 | 7.7, 7.5, 6.7 | 1.16 | 49 to 52 |
| 110,000 | first row above | 19.9, 20.9, 24.8 | 12.4, 11.7, 9.9 | 1.17 to 1.20 | 51 to 53 |
| 1,100,000 | first row above, one run | 215 | 134 | 1.21 | 55 |

The next 8 MiB window is requested only after the previous one is committed. Samples of the sleeper's thread found it
asleep 10% of the time (48 of 473, load average 190), which bounds the gain of pipelining on loopback, so it was not built.
