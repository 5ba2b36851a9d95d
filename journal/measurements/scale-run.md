# Eight million devices on 30 nodes

## Problem

Show the peak and the reconnect storm with real processes, on rented VMs that cost 12 core-hours a minute at full size.
`measurements-0.1.md` has the result. This entry has the way there. Every figure is one run, on VMs that differ twofold
in speed, so small differences mean nothing.

## The machines

- A process may open 20,000 files, and root cannot raise that. So 3.7 million connections need 240 gateways, and each node has 240
  gateway links with about 25 writes or pushes per second.
- All of a VM's traffic passes one tunnel thread. An echo test with 400 connections gave a median round trip of 1.9 ms at 20,000
  pairs of 2 KB messages per second and 86 ms at 40,000, but carried 200 MB/s in 20 KB messages. **Packets cap a node, not bytes.**
- At any time about 4 of 30 VMs lose 0.5 to 2.6 cores to other tenants. Which ones changes within a minute, so choosing quiet VMs
  beforehand would not have worked.

## Runs

| Run | Machines, relay and load | Devices | p99 confirm, delivery, ms | Core-hours |
|---|---|---|---|---|
| 1. A sixth of everything | 5 and 5 | 1.3 million | 52, 56 | 27 |
| 2. The same load per node, half per load machine | 4 and 8 | 1.1 million | 20 to 30, 15 to 25 in most windows | 13 |
| 3. Full size, stopped after the pause | 30 and 60 | 8 million | 389, 1,114 | 112 |
| 4. Seven settings, 30 s each | 30 of 4 vCPUs, and 24 | 1 million | see below | 43 |
| 5. Full size | 30 and 60 | 8 million | 72, 51 | 251 |
| 6. Four variants, 40 s each | 30 and 30 | 1 million | 42 to 63, 32 to 47 | 75 |

Run 2 held both limits at the load per node of 100,000 sends/s (36 and 34 ms), and kept up with that of 200,000 (214 and
848 ms). **The wrong guess was that one node's share on a few nodes predicts 30.** It has the bytes, but not the packets.
Run 2 also had one stall of two nodes for about a second, cause unknown, which made the p99 of its whole peak 158 ms.

## What broke

1. **A returning node starved its gateways** (run 1). Kill and pause were over in one window, but the *return* gave a p99 of 370 to
   420 ms for 15 to 30 s. Repair kept the peer queue non-empty, and the node then took one gateway batch per flush. That rule was
   tuned with two links and large batches; with 40 links a batch has two requests. The limits now count requests. Run 2: 100 ms for
   one window after a restart, and 38 to 46 ms after a resume.
2. **The generators were the tail** (run 1). The first guess was the pacing of nodes and gateways. But one load VM was twice as fast
   as the others, and saw half their p99 from the same relay. The full run has twice the load machines that CPU time alone called for.
3. **The gateway's write window collapsed** (run 3). Gateways whose two coordinators were slow took that for a queue, closed the
   window to 32 KiB, and held writes for up to 90 s. The window now has a higher floor and closes only for a standing queue.
4. **Too many packets** (run 3). With 29 peers, each poll sent each of them a packet. At 45,000 packets/s per node the bare round trip
   had a median of 6 to 25 ms, against 3 ms in run 1. `peer_writes_per_s` spaces the writes of a busy peer link.
5. **Slow coordinators** (run 3). A majority hides a slow replica, but not a slow coordinator. Gateways now compare ping round trips.
   Judging by write latency was rejected on paper: it needs slow writes to notice a recovery, about 1% of all, which is the p99.
6. **11.6 million of 337 million cell replicas were left after the drain** (run 5). Nothing was lost. The drain stopped groups whose
   last acks were still delayed, and now flushes them first. On one machine that took the remainder from 51,432 to 12.

Run 4 gives the gain of 4 and 5, each by itself. Latency drifted upward during the run, which counts against the later rows.

| Setting, in the order run | Packets/s per node | Round trip p50, p99 | Confirm p50, p99 | Delivery p99 |
|---|---|---|---|---|
| **Defaults**: 3 ms between peer writes, slow nodes avoided | 29,300 | 4.4, 22 | 29, 67 | 50 |
| 7 ms between peer writes | 23,600 | 3.5, 16 | 32, 71 | 54 |
| No spacing | 38,200 | 8.0, 30 | 37, 83 | 63 |
| Slow nodes not avoided | 27,700 | 4.0, 29 | 32, 99 | 75 |
| Aperture of one node | 29,000 | 4.9, 23 | 32, 72 | 56 |
| Twice the batch intervals | 28,700 | 5.3, 26 | 38, 82 | 62 |
| Half the batch intervals, 4 ms between peer writes | 28,400 | 4.9, 23 | 32, 79 | 61 |

`commit_interval_us = 1000` in run 5 was not measured by itself.

Run 6 (its table is in `measurements-0.1.md`) shows that fewer packets and fewer bytes each halve the p99 of the round trip, and each
bring the p99 of a confirmation under 50 ms. So the echo test's conclusion holds for throughput only. Pods of six also halve it, but their extra
hop costs more than that saves. Neither variant that passed was repeated with 8 million devices.

**Not explained:** blobs above 24 KB had a p99 of 0.8 s to confirm and 1.5 s to deliver, and the slowest catch-up of the storm took 114 s.

## Choices in the workload

- **One enrolment for everything.** The ramp comes last, so that its overload cannot spoil the storm.
- **Outboxes start empty.** Offline periods last 1,200 s on average, so a steady state in which the relay confirms all 40,000 sends/s would take
  an hour to reach. The peak confirms 70% of them. The ramp's first step has 40,000 from online devices.
- **Skew is unchanged.** With exponent 0.6 over 2.5 million groups, the first has 1/900 of the weight: 44 sends/s at the mean size,
  by calculation. No thread saturates; the generators' lag had a p99 of 1.9 ms.
- **Unconfirmed blobs are real.** The members of a group send at the same moment, write the request and never read again. Nothing is
  injected into a device's storage. Groups with one online device are left out, because it would have no backlog.
- **Live traffic** cannot be 4,630 sends/s in the first seconds of a storm, when almost nobody is online. The rate is set so that the mean is.
