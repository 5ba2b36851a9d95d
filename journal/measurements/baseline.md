# Baseline

Later versions are measured against the baseline, commit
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
far from complete. `journal/decisions/load-generator.md` has the bugs that those runs found.

## The final data path

Commit `8d532b43c13a` alternated with the baseline in three rounds, on the same kind of VM and with the same command. Every
run was drained and had no violation and no error. The search began at scale 6 and bisected, and a rate counts only if it held in
every run. **The result is 17,809 sends/s, at 2,796 to 3,034 sends/s per core.** The median per core is 5.8 times the baseline's
(2,871 against 492), each at its own rate. The baseline failed one run at scale 0.3, so by the same rule its rate is below 1,174.

"Confirmed" is the share of the peak's sends that were confirmed during the peak. It is about 74.5% without a backlog, because offline
devices send into their outboxes. "Windows" is the p99 confirm of each 5 s of the peak, in ms.

| Round | Commit, scale | Sends/s | Confirm | Delivery | CPU | Per core | KB written | Confirmed | Windows | Drain | Limits |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | baseline 0.3 | 1,174 | 6 / 52.5 / 150 | 4 / 43 / 151 | 1,877 / 355 / 682 | 448 | 50.9 | 74.2% | 43, 56, 55, 68, 57, 14 | 3.5 s | exceeded |
| 1 | final 6 | 23,700 | 70 / 6,619 / 14,418 | 23 / 14,484 / 49,545 | 267 / 95 / 395 | 2,762 | 45.4 | 69.2% | 80, 29, 40, 3,523, 9,634, 6,554 | 40.8 s | exceeded |
| 1 | final 5 | 19,789 | 16 / 32 / 758 | 8 / 18 / 750 | 256 / 100 / 423 | 2,813 | 48.9 | 74.5% | 40, 27, 35, 30, 29, 35 | 13.2 s | held |
| 1 | final 5.5 | 21,755 | 16 / 32 / 782 | 8 / 18 / 766 | 246 / 94 / 410 | 2,942 | 49.7 | 74.5% | 71, 26, 29, 28, 29, 30 | 15.6 s | held |
| 1 | final 5.5 | 21,755 | 17 / 65 / 754 | 8 / 41 / 2,540 | 251 / 96 / 410 | 2,885 | 49.4 | 74.5% | 99, 29, 33, 29, 71, 33 | 13.2 s | exceeded |
| 2 | baseline 0.3 | 1,174 | 6 / 49.9 / 178 | 4 / 38 / 176 | 1,715 / 317 / 615 | 492 | 51.3 | 74.2% | 51, 29, 66, 69, 45, 13 | 3.5 s | held |
| 2 | final 5 | 19,789 | 22 / 934 / 5,603 | 11 / 11,469 / 35,652 | 280 / 106 / 426 | 2,593 | 45.9 | 73.3% | 102, 26, 38, 360, 1,540, 2,572 | 34.7 s | exceeded |
| 2 | final 4.5 | 17,809 | 15 / 29 / 733 | 7 / 17 / 733 | 250 / 98 / 407 | 2,871 | 48.8 | 74.6% | 97, 25, 27, 28, 26, 29 | 8.7 s | held |
| 2 | final 4.5 | 17,809 | 14 / 27 / 733 | 7 / 16 / 733 | 239 / 94 / 394 | 2,998 | 48.3 | 74.6% | 46, 24, 27, 26, 25, 29 | 9.3 s | held |
| 2 | final 4.5 | 17,809 | 14 / 27 / 741 | 7 / 16 / 733 | 237 / 93 / 391 | 3,034 | 48.7 | 74.6% | 84, 26, 25, 27, 25, 27 | 9.7 s | held |
| 3 | baseline 0.3 | 1,174 | 6 / 39 / 128 | 4 / 31 / 126 | 1,613 / 293 / 574 | 525 | 52.2 | 74.2% | 57, 9, 29, 56, 44, 28 | 3.1 s | held |
| 3 | final 4.5 | 17,809 | 15 / 28 / 737 | 7 / 16 / 733 | 246 / 99 / 411 | 2,898 | 48.4 | 74.6% | 26, 25, 27, 26, 27, 38 | 9.5 s | held |
| 3 | final 4.5 | 17,809 | 15 / 28 / 737 | 7 / 16 / 733 | 253 / 97 / 406 | 2,856 | 48.4 | 74.6% | 58, 24, 27, 27, 26, 28 | 10.5 s | held |
| 3 | final 4.5 | 17,809 | 15 / 31 / 746 | 7 / 16 / 737 | 257 / 101 / 416 | 2,796 | 48.4 | 74.6% | 67, 25, 30, 30, 27, 29 | 12.0 s | held |
| 3 | final 4.5 | 17,809 | 15 / 31 / 741 | 7 / 17 / 737 | 255 / 100 / 415 | 2,813 | 48.4 | 74.6% | 96, 25, 29, 32, 28, 26 | 9.4 s | held |

The two runs with a backlog were normal from 5 to 15 s into the peak, and then did not recover before its end. The cause was not found. Nodes and
gateways averaged under 9 of the 32 CPUs. The final commit's rounds waited 44, 61 and 6 vCPU-seconds for the host's CPUs, so other
tenants may have contributed. No run was longer than 30 s at its peak rate.

### The floor of the reference mix

This is an argument on paper, with the unit costs of [send-roofline.md](send-roofline.md). Per scheduled send, the runs at scale 4.5
uploaded 7.9 KiB, downloaded 4.0 KiB, confirmed 0.75 blobs and delivered 1.32 copies. A device's messages cannot share a system call with
another device's. A prior measurement of small TLS messages gave about 7.5 µs per write and 3.1 µs per read.

| Work | Amount | µs each | µs |
|---|---|---|---|
| Nodes receive over TLS: from the gateway, and at two replicas | 23.7 KiB | 0.35 | 8.3 |
| Nodes send over TLS: to two replicas, and pushes | 19.8 KiB | 0.48 | 9.5 |
| Open and seal channels | 11.9 KiB | 0.28 | 3.3 |
| Encrypt and write three logs | 23.7 KiB | 0.48 | 11.4 |
| Encrypt and write the half that is not downloaded to the cold tier | 11.9 KiB | 0.78 | 9.3 |
| Cache misses in tables | 60 | 0.1 | 6 |
| **Nodes**, measured at 237 to 257 | | | **48** |
| Gateways receive and send over TLS | 11.9 KiB | 0.83 | 9.9 |
| One read and one write on a device's socket, per confirmation and per delivery | 2.07 | 10.6 | 21.9 |
| **Gateways**, measured at 93 to 101 | | | **32** |
| **Total**, measured at 330 to 358 | | | **80** |

The measured cost is 4.1 to 4.5 times the floor, so it misses the goal of 2. If each exchange with a device also had to wake a sleeping
thread (about 34 µs instead of 10.6), the floor would be 128 µs and the ratio still 2.6 to 2.8. The stretch goal of 40,000 sends/s
is 2.2 times the rate reached.

## A repeat on a slower VM

Commit `e9f3b37` and the baseline alternated three times on another idle VM with 32 vCPUs, on which the baseline
cost about a third more CPU. Every run was drained, without a violation. One more run of `e9f3b37`, at 19,788 sends/s, failed with a
p99 of 399 ms for confirm and 4.1 s for delivery.

| | Scheduled sends/s | p99 confirm, ms | p99 delivery, ms | Node, gateway CPU, µs | Sends/s per core |
|---|---|---|---|---|---|
| `e9f3b37` | 15,837 | 34, 40, 44 | 19, 22, 23 | 322 to 325, 119 to 121 | 2,244 to 2,264 |
| Baseline | 1,173 | 63, 58, 52 | 56, 55, 55 | 2,330 to 2,396, 479 to 497 | 346 to 356 |

## After the design review

The review added an fsync of `log-position` every 300 ms, a reserve for removals and a smaller retry budget. Commits `8767929` (before) and `36745fa`
alternated at scale 4.5 on a VM with 32 vCPUs, whose host was busy at first. No run had a violation. "Wait" is the time that all vCPUs waited for the host.

| Round | Commit | Wait, s | p99 confirm, ms | p99 delivery, ms | Scheduled sends/s per core | Limits |
|---|---|---|---|---|---|---|
| Warm-up | before | 152 | 1,548 | 8,913 | 2,370 | exceeded |
| | after | 244 | 524 | 10,224 | 2,425 | exceeded |
| 1 | before | 643 | 36,438 | 45,875 | 3,459, with 37% fewer confirmed | exceeded |
| | after | 175 | 2,073 | 3,146 | 2,434 | exceeded |
| 2 | before | 297 | 9,241 | 20,054 | 2,414 | exceeded |
| | after | 3 | 27 | 17 | 3,093 | held |
| 3 | before | 5 | 53 | 17 | 2,869 | exceeded |
| | after | 28 | 34 | 18 | 2,726 | held |

The three quiet runs show no regression, and are too few to show a small one. Every backlog came with a long wait, which supports the host as a
cause of the earlier ones.
