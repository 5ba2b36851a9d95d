# Pods: routing for 1,000 nodes

**Problem.** Every gateway thread linked to every node, and any node coordinated any write. At 1,000 machines that is
2,000 connections per node, each of which carries a message every few seconds and is pinged far more often than that.
Already at 30 nodes with 240 gateways, each write was a message of its own. The gateway must still not learn which
shard a write goes to, and a hop costs a system call and a wake-up on both sides, so each added hop shows in the CPU.

Only the chosen options were built, apart from the flat mesh, which `--pod-size` still gives. The other comparisons
are counts on paper.

## Which nodes a gateway talks to

Messages between servers for one copy: the write with its votes, the push, the ack and the two removals.

| Option | Links of a gateway | Messages | Verdict |
|---|---|---|---|
| Flat mesh | all nodes | 12 | Links grow with the cluster. |
| The gateway picks the pod | one per pod | 14 | Tells it the pod of every write, and so roughly the group. |
| 3 or 4 nodes, which pass everything on | 3 or 4 | 18 | Three hops per push. In a small cluster it adds a hop where there was none. |
| One node of every pod | 32, and as many standbys | 16 | A subscription needs a second choice inside the pod, and the gateway new failover logic. |
| **All nodes of one pod** | 32 | 16 | Chosen. To the gateway a cluster of 1,000 looks like one of 32, so its code did not change. |

The last option works because every replica has its own counterpart in the gateway's pod. A redirect names three
counterparts as it used to name three replicas, and the gateway's failure detector covers them.

My first plan was the third row, because it bounds the links best. Counting messages ruled it out before any code.

## Spreading writes

A gateway keeps its links to the whole pod for subscriptions, and sends writes to few of them.

| Option | Verdict |
|---|---|
| A random subset per gateway | With 130 gateways, 4 nodes each and 30 nodes, the busiest node gets about 1.5 times the mean. |
| Shuffled subsets dealt in rounds | Even only to within one link per node, which matters with few gateways. |
| **An interval of a ring (Finagle's deterministic aperture)** | Chosen. Equal to within 2% in the unit test, for any counts, in one multiplication. |

The copies of one blob arrive together, so with 3.5 copies they need 3.3 messages over 30 nodes, 2.5 over 4 and
1.8 over 2. Hence the width of 2. The price is in `docs/threat-model.md`, and one more X25519 operation per channel when
a device changes gateways. A second price appeared on real machines: a slow node now slows half of some gateways' writes
instead of a thirtieth of everyone's.

## When a counterpart is down

| Option | Verdict |
|---|---|
| Fail, and let the gateway try another node | Tells the gateway the pod, and makes it avoid a healthy node. |
| A standby link into each pod | 31 more links per node. |
| Dial another node of that pod | Slow, on networks that delay the first packet to a new peer. |
| **A detour through a peer with another counterpart** | Chosen. No more links, and one more hop only during the failure. |

Subscriptions take no detour, since three counterparts already give three paths. With a third of all nodes down,
though, one shard in nine that has two live replicas has no path. So a node that finds none opens its own tunnel.

## Carrying pushes

A peer link drops messages when its queue is full, and a dropped push before `caught_up` would be a wrong answer.
Forwarding sealed frames over a second TCP connection would have kept the order for free, but doubles the links and
runs outside the simulator. Sequence numbers per subscription miss the loss of the last push. One sequence per tunnel,
which pings also use, finds every loss within a ping interval.

## Evidence

- The relay simulator gives a third of its seeds several pods. Seeds 0 to 2,999 passed at the first attempt, with
  1.15 million forwarded writes, 246,000 detours and 741,000 forwarded pushes.
- One older test asserted at most 14 idle links per node at 200 nodes, because links used to open on demand. They now
  stay open so that no write waits for a dial, and it asserts 40. Its limit on idle bytes is unchanged.

## Measurements

`measurements-0.1.md` has the runs on 30, 100 and 1,000 VMs. These are `benchmarks/compare-pods` on one 32-core VM at a load average of 30 to 130,
one run each. Per node, with `--rate 0` and no devices:

| Nodes | Pods | Connections, median | Control bytes/s | TCP segments/s, with a gateway | Map spread, ms |
|---|---|---|---|---|---|
| 30 | 1 | 51 | 758 | 81 | 3 |
| 128 | 4 | 67 | 839 | 90 | 65 |
| 256 | 8 | 70 | 929 | 90 | 194 |
| 128 | flat | 154 | 899 | 270 | 82 |

At 40 sends/s per node:

| Nodes | Pods | Batch interval | Most connections | CPU per send, ms | Peer messages per segment | p99 confirm, ms |
|---|---|---|---|---|---|---|
| 30 | 1 | 1 ms | 67 | 4.3 | 1.16 | 22 |
| 32 | 2 | 1 ms | 39 | 4.9 | 1.27 | 38 |
| 30 | 1 | 4 ms | 70 | 3.5 | 1.27 | 50 |
| 32 | 2 | 4 ms | 44 | 3.5 | 1.39 | 46 |
| 64 | 2 | 1 ms | 72 | 4.6 | 0.89 | 188 |
| 64 | flat | 1 ms | 133 | 4.3 | 0.68 | 391 |
| 96 | 3 | 1 ms | 77 | 2.7 | 1.11 | 1,507 |
| 96 | flat | 1 ms | 204 | 3.1 | 0.83 | 340 |

From 64 nodes on the machine was saturated, so only the connections mean much; three more runs at 30 nodes took 4.0 to
5.3 ms per send. With half of the requests crossing pods, the CPU rose by 14%. Extrapolated to the 97% of 32 pods, that
keeps about 79% of the sends per CPU-second. At this load wake-ups cost more than messages, so a 4 ms batch interval
saved a fifth and hid the extra hop. On 30 one-core VMs each, a flat cluster with the default intervals made 234 sends per
CPU-second, with a confirm p50 and p99 of 17 and 110 ms. Six pods with 5 ms made 269, with 33 and 79 ms. The large runs use 5 ms for that headroom.

The VMs vary more than the settings do. Half an hour later a flat 30 with 5 ms had a p99 of 242 ms. An earlier pair with the defaults, of 30
and 95 VMs, made 205 and 199 sends per CPU-second, with p99s of 348 and 868 ms.

**Wrong guess:** that pods would fill batches. At 40 sends/s per machine a link carries about 25 messages a second, so
batches stay near one in any topology. What pods save is connections and their pings.

## What broke on the way

- **Creation was quadratic.** 1,000 nodes took 46 s and 145 MB (a prior measurement), since every file listed every node.
  One hard-linked list, gateways that list only their pod, and 32 writer threads make it 1.9 s and 32 MB, or 0.6 MB as
  `tar.xz`.
- **One absent founder blocked the cluster,** and its shards too, because an empty disk needs all witnesses. A timeout in
  the nodes would be wrong: if nine tenths of the disks were erased and the rest cut off, it would start a second control
  group. Only the operator knows that a start is the first, so `cluster form` is a command.
- **`form` gave up at 1,000 processes** on this machine at a load average above 200: one survey of all nodes outlasted its
  20 s timeout for a leader. Surveys no longer count toward it.
- **The fallback for subscriptions leaked links.** On 95 saturated VMs nodes had 51 to 84 peer links instead of about 40,
  from the start of the load on. By reading: a node short of CPU suspects all its peers, so it opened its own tunnels,
  and those then took every later subscription and never expired. It now needs the counterparts to be down, uses such a
  tunnel only while they are, and keeps about 32. On 100 saturated VMs no node then had more than 29 at the end of the steady phase.
- **Every tick scanned all shards,** several times, and three control tasks woke every 50 ms on nodes that were no voters.
  Both were found by reading, and their gains were not measured apart.
- **A pod of 32 cannot hold 3 equal zones.** With 11, 11 and 10 nodes, the fullest has 1.14 times the mean, against
  1.06 with 1 or 10 zones.
- **The drain timed out in the generator.** It woke 4,250 devices at once on one core, and one gateway counted 5,665 handshake timeouts.
  Only 61 of 125 machines finished within 200 s. In waves of 1,024, 100 machines had 660 timeouts in all and finished in 174 s.
- **The busiest group outgrows a machine.** Its rate rises with the population. Counting the schedule before the large run showed one machine at 14
  times the median, against 1.6 on 30 machines. Nine machines got more CPUs, so that the mix could stay the same.

## On 1,000 machines

The one run passed. It showed these weaknesses, none of which appeared on 100.

| Finding | Evidence | Outcome |
|---|---|---|
| Retries added to the overload. | Gateways repeated 33% of 58.7 million writes, against 4.6% on 100 machines, and replicas discarded 0.61 duplicates per stored cell. The median confirmation was near the 250 ms of a hedge, and rose from 181 to 408 ms over the run. | The retry budget was a tenth of the bytes plus 256 KiB/s, which is most of a small gateway's traffic. The constant is now 8 KiB/s. |
| A saturated node does not catch up while the load lasts. | One had 26 MB unread in its sockets and none of 13 shards caught up. 136 to 216 of 12,288 replicas were behind, and draining a node took over 60 s, against 13 s on 100 machines. | Left. It had 17% of a core, and the other two replicas confirmed the writes. |
| Fallback tunnels gather around such nodes. | Up to 114 peer links at the end, against a median of 64 under load. | Left. They expire. |
| The leader stepped down twice while it surveyed all nodes. | It was elected again after 2.1 and 0.3 s. | Left. No send waits for it. |
| `cluster status` printed "reached 0 nodes". | It had fetched a newer map than any report named. | It uses the newest reported version. |

**The gain of the smaller retry budget is not measured.** Three clusters of 48 VMs in 6 pods ran side by side at 65 sends/s per machine, to
reproduce the retries cheaply. They stayed below the hedge, so the budget hardly applied, and the p99 followed each cluster's generator lag.

| Variant, 120 s without faults | Sends per CPU-second | Confirm p50, p99, ms | Generator lag p99, ms | Retried writes, whole run | Detours |
|---|---|---|---|---|---|
| Before | 326 | 83, 561 | 121 | 2.0% | 9,042 |
| 8 KiB/s | 318 | 94, 668 | 157 | 2.3% | 9,471 |
| The same, and a tunnel's suspect timeout of 390 ms after a false alarm (73a024f) | 322 | 85, 713 | 168 | 2.1% | 9,264 |

The smaller budget stays, because it bounds the share by construction: in a unit test at 300 KB/s it allows under 20% instead of 99.8%. The longer timeout was dropped.

## Left as it is

- Links grow by one per pod, which is linear up to the limit of 64 pods. A third level would make that logarithmic, for
  another hop. Idle traffic grows the same way: each counterpart link with subscriptions carries up to 4 pings and answers per second.
- A map goes out on every link. After `form` or `recover` it is the whole map, about 60 times 150 KB per node (estimated).

## The first split

Growing from 48 to 51 nodes moves 216 replicas, against a minimum of 45.
