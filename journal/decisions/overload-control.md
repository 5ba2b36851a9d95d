# Overload control

All runs are on a shared 32-vCPU AMD EPYC VM at a load average of 20 to 150 from unrelated builds, with the processes
pinned to ten CPUs. Unless a table says otherwise, a row is one run. They show effects of a factor of two, not of 10%.

## Problem

At the end of a reference run, while 8,600 devices connected at once, a few sends took 11 to 17 s. At twice the
capacity p99 was 12 s. Reproduced with three nodes on two CPUs (`--relay-cpus`, `--gateway-cpus`):

| `--rate-scale` | Writes failed as overloaded | Cells uploaded / stored | Drain |
|---|---|---|---|
| 1.3, about the capacity | 52,000 of 633,000 | | 36 s, with the nodes idle for the last 20 |
| 4 | 627,000 of 1,400,000 | 11.4 / 6.0 million | not finished after 90 s, with the nodes idle at the end |

Three causes, none of them a lack of capacity:

1. **The gateway shed what did not fit a link's window.** The device rewound its upload and backed off
   exponentially, up to 60 s. So the tail was a sleeping device in front of an idle relay.
2. **Admission did nothing.** It booked 2 s of handshakes at the full 8,000 per second, which is the whole storm,
   before the first late answer could lower the rate.
3. **A flush pushed one page per gateway link**, however many inputs waited. With 8 links that is tolerable. With
   hundreds it would starve writes (on paper).

## Where excess writes wait

| Option | Assessment |
|---|---|
| Shed, with a shorter backoff | Not built. Repeated uploads grow, and a long outage needs the long backoff. |
| Stop reading the connection | Not built. Acks and pings would wait behind the writes, in kernel memory that nothing accounts for. |
| A fair queue in each node | Not built. A node sees no connections, and must not. |
| One window per node link | The earlier design. With 30 nodes and 240 gateways a link carries about 25 writes a second, too few to measure. |
| **One window per worker, a fair queue in front of it, and a window on the device** | Chosen. |

With it, the run at scale 4 failed 6,300 writes, uploaded 5.3 million cells for 5.4 million pushed, and drained in 63 s.
These three changes were measured only together. The fair queue alone is what
`confirms_short_writes_ahead_of_greedy_connections_to_a_hot_mailbox` measures: beside 1,440 open greedy writes, a median
of 77 to 283 are served during one short write, and 1,165 to 1,548 with the window disabled.

### The window's signal: two wrong versions

The signal has to tell a queue that the window causes from latency that it does not.

| Version | Failure |
|---|---|
| A quarter of the writes are 40 ms above the fastest ever. A slow disk is recognized by the fastest write of an interval. | On real machines, a gateway whose two coordinators had 60 ms of latency fell to 32 KiB, and writes waited 2 to 8 s in front of a half-idle relay (reported from the 30-node run). One fast write in an interval hid the slow disk. |
| The same, but the target rises after three futile reductions; at least 256 KiB | Stalls come and go, so the count of futile reductions was reset before it reached three. |
| **Seven eighths of the writes are 60 ms late, and the limit leaves room for mean minus minimum** | Chosen. It controls a real queue more loosely: about 100 ms instead of 50. |

With all nodes stopped for 20 to 150 ms after every 30 ms, at 2,000 sends/s, p99 confirm of the 5-second windows:

| Before this work | First version | Second | Third (two runs) |
|---|---|---|---|
| 0.2 to 0.9 s | 0.3 to 1.3 s | 0.3 to 5.4 s | 0.2 to 0.4 s |

My unit test had modeled a slow disk as a constant latency, which is the one case that the first version handled. A
window that is too wide costs some fairness under overload. One that is too narrow causes an overload of its own, so the
control should err toward wide.

## Admission

The rate now starts at an eighth of the maximum, and only the head of the queue has a slot. Every step is a factor: an
additive step and a floor of 5% are, over 130 gateways, more than 30 nodes sustain (on paper).

A limit on unanswered subscriptions would need no constants. It was not built: over a wide-area network a subscription
follows its admission by three round trips, in which a gateway admits thousands.

**A livelock.** The first version applied the 3 s timeout to the whole wait. Once the rate had fallen, every connection
reached the head just before its timeout, took a slot and gave up. No device connected for 10 s, while the nodes were
at 77% CPU. The timeout now ends at the head.

A retry-after of up to 60 s left the nodes idle for 15 s at the end of a drain, because each of the gateways that a device
asks books a time for it. Times are now spaced at four times the mean rate, up to 20 s.

## Shares in a node

Deficit round robin by cells, without a clock, so the simulator runs the same code. I expected to need priorities
between inputs too. The window keeps that queue near 100 ms, so acks gain little from passing writes, and it was not
built. The shares' own gain was not measured: with at most 12 links here, the old loop was close to them.

**Acks first.** The input queue holds 4,096 requests, acks bypass the gateway's queue, and a device delays them by up to
500 ms anyway. So their order still does not matter. What did matter was the order of *shedding*, which a later review
found. Appends that filled the store's buffers or the queue of disk reads made a replica drop acks too, with their credit,
and nobody repeats an ack. Removals now have a reserve in both, and credit counts before any read.

The same review found that the driver took a request of the control plane only when no link event waited. A saturated node
would have answered no report, and a saturated voter installed no map. Each flush now takes one. Both come from reading
and directed tests, not from a load run.

A node whose links run on its own thread reads all input before each flush, so it rarely reports waiting inputs. Drains
then get the larger of 128 cells and half of the batch, which is the same weight. Repair is then limited only by its rate.

## A paused node

Subscriptions left a silent node after 400 ms, so that was the p99 of delivery. The timeout is now 70 ms, and three
things bound the cost of a false alarm: the subscriptions leave over 210 ms (with three nodes) and the rest stay if the
node answers; the most recently active go first; and each false alarm quadruples the timeout. In the run with stalls of
20 to 150 ms above, 0 to 314 subscriptions moved in 33 s. [measurements-0.1.md](../measurements/measurements-0.1.md#while-a-node-fails)
has the result. The earlier build gave a p99 delivery of 442 ms in the same setting.

The period was first 75 ms. After nodes began to open channels on their own thread, p99 confirm in the window of the
fault was 80 to 158 ms in six runs, against 38 and 41 ms in two earlier ones, so I lengthened it. The machine's load
changed by more than the setting did, so the gain is not established.

A node that fails affects one in N devices, so with more nodes the pings of quiet links and the move are slower in
proportion. That also removes most of the ping packets of a large cluster.

## Left open

- With three nodes on one CPU, hedges for nodes that were only waiting for the CPU used their whole budget, a tenth of
  the writes. Suppressing them while writes are queued was not tried.
- The drain at `--rate-scale 4` on an idle machine was not repeated. At 3,000 to 5,000 sends/s on ten CPUs, the slowest
  send of the last window still takes 0.7 to 7 s, where it took 1.4 to 3.6 s. In the two worst runs it was a blob above
  24 KB, and writes were fast at the gateway. Presumably a large blob for a large group needs one round trip per MiB, each
  through a generator that is busy with the drain.

## Node faults on a busy machine

Three nodes on four CPUs and two gateways on two carry 3,000 sends/s. Other work kept the VM at a load average of
25 to 230, so windows without a fault also reached a p99 of 226 ms. The table has five runs of each fault, in order.

```sh
taskset -c 0-9 sorrel-sim run workloads/node-kill.toml --dir DIR --report FILE --rate-scale 0.75 --no-drain \
    --relay-cpus 0-3 --gateway-cpus 4-5    # or node-pause.toml
```

| 5-second window in which the node | p99 confirm, ms | p99 delivery, ms | p99 generator lag, ms |
|---|---|---|---|
| is killed | 147, 84, 35, 31, 20 | 129, 42, 23, 17, 14 | 72, 5, 3, 3, 1 |
| restarts | 4,555, 111, 48, 24, 55 | 4,784, 86, 35, 17, 38 | 7, 6, 3, 3, 4 |
| is paused | 108, 90, 25, 143, 47 | 74, 58, 25, 156, 44 | 7, 7, 3, 68, 7 |
| resumes | 46, 250, 28, 57, 31 | 34, 236, 15, 41, 21 | 5, 137, 2, 5, 4 |

The first two runs of each fault had a load average above 50. The stall of 4.5 s came at 230; the nodes answered pings
during it, and its cause is not known.
