# Baseline

Later versions are measured against the tag `baseline`, commit
`43b37f7096f2d2f66ce2498639be671bd4ff26ad`: the first version that runs end to end, with every cell going
through fjall. Beside it is `850aac053a4a325c0b88470a204a9b43c3b99a04`, shortly after the tiered store
replaced fjall. That commit also has the other changes made in between, so the ratio is not the store's alone.

| Reference mix, 16,000 devices, 3 nodes, 2 gateways | Baseline | Tiered |
|---|---|---|
| Highest rate with p99 confirm ≤ 50 ms and p99 delivery ≤ 100 ms in every trial | **1,173 sends/s** (scale 0.3) | **15,811 sends/s** (scale 4) |
| Lowest rate that failed a trial | 1,247 | 18,834 |
| Relay CPU per send | 1,708–1,798 µs | 294–325 µs |
| Gateway CPU per send | 312–338 µs | 112–123 µs |
| Sends/s per core, nodes and gateways | 468–495 | 2,264–2,462 |
| Bytes written to disk per send, all replicas | 51.2–51.4 KB | 49.9–50.4 KB |
| Loopback bytes per send | 42.8 KB | 40.6 KB |

CPU per send falls as the rate rises, because batches grow. At similar rates the gap is smaller than in
the table: 1,544 µs of relay CPU at 1,973 sends/s against 514 µs at 3,934.

## Method

An otherwise idle VM: 32 vCPUs of an AMD EPYC, 125 GiB, Linux 6.18, ext4 on a virtual disk. Nodes, gateways
and generator share the CPUs and the disk, unpinned, over loopback. Release builds, with real TLS and fsync.
The two commits alternated, in three rounds. Each row is one run on a fresh cluster:

```sh
sorrel-sim run workloads/WORKLOAD.toml --dir DIR --report FILE --rate-scale SCALE [--no-drain]
```

The scales follow the search of `benchmarks/find-capacity` (double or halve, then bisect), cut to five trials
for time, so the tiered limit is known only to within 19%. Figures are those of the 30-second `peak`
phase, over all blob sizes. Latencies are p50 / p99 / max in ms; CPU is relay / gateway / generator in µs
per send. Every run had zero violations, but only a drained run can show a lost blob.

### Baseline

| Round | Workload, scale | Sends/s | Confirm | Delivery | CPU | KB written | Drain | Limits |
|---|---|---|---|---|---|---|---|---|
| 1 | reference 0.5 | 1,973 | 6 / 75 / 338 | 5 / 60 / 324 | 1,544 / 273 / 628 | 55.0 | | exceeded |
| 1 | reference 0.25 | 973 | 6 / 35 / 102 | 4 / 25 / 102 | 1,847 / 351 / 651 | 51.8 | | held |
| 1 | reference 0.35 | 1,375 | 6 / 65 / 142 | 4 / 44 / 125 | 1,812 / 340 / 681 | 49.9 | | exceeded |
| 1 | reference 0.3 | 1,173 | 6 / 44 / 182 | 4 / 32 / 175 | 1,798 / 338 / 650 | 51.2 | | held |
| 2 | reference 0.32 | 1,247 | 6 / 45 / 142 | 4 / 31 / 139 | 1,603 / 292 / 585 | 52.3 | | held |
| 2 | reference 0.32 | 1,247 | 6 / 56 / 201 | 4 / 35 / 196 | 1,676 / 310 / 619 | 49.9 | 3.7 s | exceeded |
| 3 | reference 0.3 | 1,173 | 6 / 43 / 182 | 4 / 29 / 180 | 1,708 / 312 / 609 | 51.4 | 3.7 s | held |
| 3 | node-kill 0.3 | 1,173 | 6 / 47 / 195 | 4 / 35 / 193 | 1,728 / 352 / 680 | 48.2 | 3.3 s | held |

The baseline's limit is its tail, not its throughput: the median stays at 6 ms, and single 5-second windows
exceed 50 ms even at 973 sends/s.

### Tiered

| Round | Workload, scale | Sends/s | Confirm | Delivery | CPU | KB written | Drain | Limits |
|---|---|---|---|---|---|---|---|---|
| 1 | reference 2 | 7,863 | 9 / 18 / 266 | 5 / 13 / 268 | 417 / 146 / 493 | 45.4 | | held |
| 1 | reference 4 | 15,811 | 11 / 29 / 487 | 5 / 17 / 473 | 325 / 116 / 451 | 50.4 | | held |
| 1 | reference 8 | 31,580 | 1,647 / 11,993 / 19,268 | 1,974 / 17,170 / 20,185 | 257 / 82 / 329 | 41.3 | | exceeded |
| 1 | reference 5.66 | 22,367 | 14 / 112 / 963 | 6 / 116 / 3,244 | 282 / 106 / 417 | 51.8 | | exceeded |
| 2 | reference 4.76 | 18,834 | 15 / 134 / 643 | 7 / 155 / 4,555 | 309 / 123 / 451 | 49.8 | | exceeded |
| 2 | reference 4 | 15,811 | 12 / 37 / 12,583 | 6 / 15 / 17,170 | 319 / 123 / 450 | 49.9 | 18.1 s | held |
| 2 | reference 1 | 3,934 | 8 / 14 / 477 | 4 / 9 / 473 | 514 / 181 / 497 | 50.5 | 2.7 s | held |
| 3 | reference 4 | 15,811 | 11 / 28 / 10,748 | 5 / 13 / 10,748 | 294 / 112 / 418 | 49.9 | 12.0 s | held |
| 3 | node-kill 1 | 3,934 | 8 / 14 / 457 | 4 / 9 / 451 | 494 / 173 / 477 | 46.9 | 3.1 s | held |

In the node-kill run the six windows of the peak had a p99 confirm of 11, 12, 33 (the kill), 13, 17 (the
restart) and 13 ms. The generator's lag had a p99 of at most 2.7 ms in every run but the one at scale 8 (9 ms).

The maxima of 11 to 17 s at scale 4 appear only in drained runs. The likely cause, not confirmed, is that the
last sends of the phase compete with 8,600 devices that connect at once. Round 2 of the tiered commit, which
has the failure at 4.76, also waited longest for the host's CPUs (75 vCPU-seconds, against 2 and 8).

## Runs on a busy machine

Before these, with a load average of 50 to 120 from unrelated builds, fjall could not carry the full
reference rate. One run lost no blob and recovered in 45 s. A node-kill run was stopped 65 s into its drain,
far from complete. `journal/load-generator.md` has the bugs that those runs found.
