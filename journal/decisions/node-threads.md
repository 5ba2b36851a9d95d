# The threads of a relay node

**Problem.** The target is about 2.5 µs of node CPU per cell per replica, a node should be able to use 8 cores,
and the simulator must run the same code.

## Options

| Option | Verdict |
|---|---|
| One state machine, store and log per core | On paper the only design in which storage work scales with cores. It multiplies fsyncs and links by the core count, which shrinks every batch, and each request still changes threads after decryption. Not built. Several nodes per machine, in one zone, give the same effect. |
| The state machine behind a mutex that link tasks take | Saves one handover, but a cold read would block every thread. Not built. |
| One thread for the state machine and the store; TLS and sealed channels per link on the others | Built. A cold channel costs an X25519 operation, far more than its cell, so that is the part that must be parallel. |

## Measurements

`cargo bench -p sorrel-relay --bench load`: three node processes, 30,000 warm channels, 70% of the cells pushed and
acked. The 32-core machine was shared, at a load average of 8 to 45, and a pointer chase through 64 MiB took
330 ns per step. So only differences between alternating runs mean anything. CPU is in µs per cell per replica.

| Appends per second | Store | Threads | CPU |
|---|---|---|---|
| 20,000 | fjall | 1 | 70 (one run) |
| 20,000 | tiered | 1 | 22 to 25 |
| 20,000 | tiered | 4 | 36 to 43 |
| 100,000 | tiered | 4 | 23 (one run) |
| 50,000 of 2 cells | tiered | 1 | 11 (one run) |

**The target is missed by a factor of 4 to 10.** The wrong guess was that system calls and copies would dominate.
At 50,000 appends per second the profile is flat: AES-GCM is about 6%, `memmove` 5%, the kernel 30%, and the
largest single entries are hash table probes in the store and the allocator, which suggests cache misses. The cost follows
requests, not bytes.

**Pacing** (`batch_interval_us`): a thread that runs out of work does not poll again within 1 ms. Three
alternating runs at 20,000 appends per second:

| Threads | Off | 1 ms |
|---|---|---|
| 1 | 23.4, 21.6, 25.2 | 24.3, 21.3, 17.7 |
| 4 | 42.9, 36.2, 40.3 | 36.1, 38.8, 37.0 |

That is about 6 to 10%, within the noise. A first pair of runs on 4 threads showed 54 against 37, and at a load
average of 98 there was no gain. The generator sends in 1 ms bursts, which already does part of the batching.

**Peers before gateways.** With one input queue, an overloaded node kept accepting requests while its replica
fell behind, until peer queues dropped writes. Two alternating runs, offering 130,000 appends per second for 6 s
to nodes with one thread:

| Input queues | Confirmed | Median latency | Cells repaired |
|---|---|---|---|
| One | 566,875 and 569,926 | 2.5 and 2.4 s | 45,015 and 35,918 |
| Gateways at lower priority | 604,043 and 636,600 | 0.21 and 0.26 s | 0 and 1 |

**Stalls.** A node that was slowed by its store saw its peers as silent, ended 9,900 subscriptions, and so
overloaded the next node. The lateness of a node's own timer now extends its peers' deadlines.

**Prefetching** the store's table entries four inputs ahead took the store's share of the node thread's user time from
19.3 and 19.9% to 18.0 and 18.9%. The misses moved into the prefetch function. Total CPU was within the noise
(13.8 to 18.4 µs without, 14.3 to 15.5 with, at 60,000 appends per second), so the change was dropped. Prefetching
windows of 32 inputs came later: see [send-roofline.md](../measurements/send-roofline.md).

**No effect:** turning off mimalloc's purging or its huge pages.

## Links on the node's thread

With a pool of seven link threads, every batch changed threads twice, and an idle worker in `epoll` defeated the pacing
of the others. The reference mix with 9,000 devices and one gateway, at 11,800 sends/s on an idle VM, one run each:

| Threads, `batch_interval_us` | Node CPU per send, µs | Confirm p50, p99, ms |
|---|---|---|
| 8, 1,000 | 276 | 10.0, 20.5 |
| 3, 2,000 | 216 | 12.5, 21.6 |
| 2, 2,000 | 196 | 14.5, 23.7 |
| 1, 1,000 | 192 | 10.0, 22.8 |
| 1, 3,000 | 178 | 14.7, 28.4 |

A default of one thread would cap a node, and opening channels in a storm most of all. So link tasks now run on the
node's thread, and move to the pool while that is over 90% busy. Two clusters side by side on a busy machine, at 1,560
sends/s: 886 µs per send before and 606 after. On the idle VM at 15,700 sends/s it costs 182, with a p99 of 22.5 ms. Both
later builds also delay acks, and the last has a faster store.
