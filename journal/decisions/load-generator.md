# The load generator

## Problem

Thousands of real devices per process must produce open-loop load whose latencies can be trusted, be checked
for every delivery promise, and split over machines.

## Decisions

The rejected options in this table were argued on paper, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Schedule across machines | Every process draws the whole seeded schedule and keeps its own groups. A test shows that the partitions add up to the unsplit run. | A Poisson process per group: wakes and removals change every group's share, so processes would need the global state anyway. |
| Threads | One task per device on a work-stealing runtime, with a mutex per group. | Groups pinned to threads need no lock, but one hot group would saturate its thread. |
| Timing | One thread sleeps until each action. | Tokio timers round up to 1 ms, which would count as latency. |
| A device goes offline with a sample open | Recorded at its age. | Dropping it hides stalls; waiting for the return measures the schedule. |
| Checker | Streaming, per group, 8 bytes per blob. | An offline pass over a log needs a record per copy. `--history` still writes one for diagnosis. |

The generator costs 420 to 680 µs of CPU per send, including every recipient's work. A profile was flat:
page faults 7%, Ed25519 about 10%, and the generator's own loop under 1%. Its lag had a p99 of 2.7 ms at
22,367 sends/s (`journal/measurements/baseline.md`), where the relay was already past its latency limit.

## Memory

`benchmarks/generator-memory`, resident KiB per device with the reference group sizes, one run each:

| State | First version | Now | Target |
|---|---|---|---|
| Dormant (storage only) | 7.9 | 8.2 | 8 |
| Offline, with `--suspend-offline-devices` | | 8.1 | 8 |
| Offline, running | 40.8 | 27.5 | 8 |
| Connected | 51.8 | 37.6 | 48 |

The gain comes from boxing the values of the protocol's maps of peers, streams and lanes: a `BTreeMap` node
reserves 11 values even in a group of two. The boxing landed together with the exact-size copies in
`CompactStorage`, and the two were not measured apart. A running offline device misses the target. Suspending
it meets the target to within 0.1 KiB, but discards its channels and so changes the relay's load; hence the switch is off by default.

Memory still grows with the number of sends. The apps prune every 2 s, but a pruned record keeps its header,
and nothing that a dormant member lacks can be pruned. Storing a generated payload as its seed reduced the growth
from about 7 KB per send (30 s at 1,000 sends/s) to 2.5 KB (300 s at 500 sends/s: 593 to 958 MiB). Extrapolated,
30 minutes need 2.2 GB more at 500 sends/s and 18 GB at 4,000. A constant bound needs device storage on disk, or a
protocol that forgets headers.

## Millions of devices

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Enrolment | Through a model relay in the generator: 4 to 7 ms of CPU per device, nearly all public-key operations. 8 million took 50 to 125 s per process on 480 cores. | Through the real relay: over 100 million writes on cold channels. Copying one enrolled group would repeat mailbox IDs. |
| Schedule | Every process still draws each burst's time and group, but expands only its own bursts. It keeps the population, about 100 MB. | A population per process, which makes the sends depend on the number of processes. |
| Drain | Waves of 1,024 devices; a complete group is stopped. | Sampling the dormant devices. |
| Faults on many machines | Each machine reads the workload and acts on its own servers. | A coordinator that sends commands, which needs a protocol and is one more thing to fail. |
| Closed devices | All entries packed into one allocation: 2.2 KB on average. | A file per device. |

With the roster log, adding members one at a time took 9.5 ms per device on a busy machine. Starting each group with all its members
takes 3.4 ms there. The rest is mostly the key exchange of each pair, which would otherwise happen during the run.

With packing, a boxed session future and in-process enrolment, which were not measured apart, the KiB per device are 3.2 dormant, 3.8
suspended, 18 offline and 30 connected. With 2,000 and 19,000 devices the benchmark gave 8 to 11 for the first two, because enrolling a group of 50
leaves memory with the allocator; it now compares 20,000 with 80,000.

On 0.1.0, a generator of `scale.toml` with 33,000 devices began at 770 MB and had 1.3 GB after the drain. On the VMs of that run it used 2 ms of CPU
per send, idle connections included. With 20,000 file descriptors, a generator or gateway can take 36,000 devices of that workload.

## What the first runs found

1. **A collapse that never recovered.** At the full reference rate 105,709 copies were undelivered after the
   drain, with the nodes at 100% CPU. The first guess, a livelock in which backlog pushes starve acks, was
   wrong. `perf` showed 91% of a node's core thread in `xxh3` and `pread`: fjall was reading a large block again
   on every lookup. Pinning its filter and index blocks removed that from the profile, and no copy was lost in the
   next run. Two amplifiers were fixed too: a gateway closed a link whose send queue was full, and a stalled node
   blamed its peers and dropped its leases.
2. **139 blobs without a `delivered` report**, with all mailboxes empty. Acknowledgments in the padding of data
   cells were dropped in two ways. A receiver kept an older report because it had more summaries. A sender counted
   its acknowledgment as sent in a rebuilt cell, of which the relay kept the first version. Both now have a
   simulator test that failed before the fix. A checker that watched only inboxes would have passed this run.

A group of 50 delays acknowledgments for up to 278 s, longer than the reference drain. So that `delivered` can
still be required, the apps flush their acknowledgments once their group's blobs have all arrived.
