# What a link costs: congestion control, ciphers and threads

Measured on a shared VM with 32 Zen 5 vCPUs, at a load average of 40 to 160.

## Congestion control

**Problem.** `ss` showed BBR on every link: it is the default of this machine's kernel, and of many cloud images. BBR paces each write by the connection's past
delivery rate, and its PROBE_RTT state leaves 4 packets in flight for 200 ms every 10 s. A link sends a batch per tick, far below the path's bandwidth, so both only add delay.

`benchmarks/link-congestion` sends a gateway's traffic to its coordinator over raw TCP, with one connection per algorithm at the same time. One run of 45 s per row. Cells are the
share of writes that the sender's kernel held back, and the p99 and p99.9 of that wait in ms.

| MTU; round trip | BBR | CUBIC | Reno |
|---|---|---|---|
| 1,500; 2 ms | 18.8%; 66, 153 | 0.8%; 0, 23 | 0.0%; 0, 0 |
| 9,000; 2 ms | 4.0%; 4.5, 20 | 0.3%; 0, 18 | 0.0%; 0, 0 |
| 60,000; 5 ms | 5.1%; 2.7, 10 | 0.0%; 0, 0 | 0.0%; 0, 0 |
| 1,500; 2 ms; selected after the handshake, 20 s | 5.7%; 2.9, 20 | 2.7%; 2.6, 6 | 1.0%; 0, 3 |

**Chosen:** a link replaces BBR with CUBIC, or with Reno where an unprivileged process may not select CUBIC. Any other default stays, since an operator may have chosen DCTCP. Reno is no worse
here, but recovers slowly from a loss between distant zones. A link on a lossy path loses BBR's tolerance for random loss; that was not measured. Devices' connections keep the default.

**A wrong first version** set the option on the established connection. The last row shows that the socket then keeps pacing. So it is set on the listener, and before `connect`.

## AES-GCM

Nanoseconds to seal with AES-256-GCM, in the cache. The Zen 3 figures are from [the data path](data-path.md).

| Bytes | ring, Zen 5 | AWS-LC, Zen 5 | ring, Zen 3 | AWS-LC, Zen 3 |
|---|---|---|---|---|
| 32 | 105 | 149 | | |
| 1,100 | 295 | 299 | 230 | 410 |
| 4,096 | 654 | 513 | | |
| 16,384 | 2,336 | 1,501 | 2,300 | 4,200 |

So I let the CPU decide: with AVX-512 and VAES, links and the store's log used AWS-LC ("Use AWS-LC's AES-GCM for links and the log on CPUs with AVX-512"). **It was reverted, because the real programs
gained nothing.** These are the shares of AES-GCM with its wrappers in profiles of both builds, which ran side by side once:

| | ring | AWS-LC |
|---|---|---|
| 3 nodes: gateway; node's thread; log's thread | 11.3%; 9.8%; 16.2% | 12.3%; 9.1%; 15.5% |
| 30 nodes: gateway; node | 4.8%; 5.2% | 7.3%; 7.3% |

The likely cause: real inputs wait for memory, most records are short, and after each sleep a second library's code must enter the cache. AES-128 was at most 10% faster in the cache, and was not tried further.

## Idle workers

In the [run on 30 machines](../measurements/where-the-time-goes.md), one worker of each gateway had all connections and took 16 to 18% of a CPU. The three others took 0.5 to 0.7% each,
which is a tenth of the gateway, and made over 200 of its 720 rounds a second. A worker ticked every 10 ms unless all its nodes were *ready*, and among 30 nodes one is nearly always avoided as slow.
An idle worker samples a node every 10 s, so that lasted. Avoidance only affects requests, so it no longer keeps the worker awake. A node without a link or with an unanswered ping still does.
Side by side on 30 local nodes at 300 sends/s, an idle worker went from 40 to 99 wake-ups a second to 2, and from 0.4% of a CPU to 0.02%. The gateways went from 408 to 350 µs per send.

The search for a node by its ID took 1.4% of the same gateways, because each round looks up every link twice and each step touched another node's cache line. It now searches the IDs alone.

## When links get a thread

In that run's steady minutes, 13 nodes always had a thread for the gateways' links, 8 never, and 9 at times. On those 9, the node's thread took a median of 59% of a CPU alone, and 47% + 31% with the
link thread. So three fifths of that thread were overhead. The comparison is confounded, since a busy host both starts the thread and inflates CPU time.

Three busy samples of 100 ms started it, which a stall of the host provides. It ended only after 2 s in which no sample of both threads together reached 72%, and its own overhead kept that sum at 78%.
Now both rules use a load that is smoothed over about 0.8 s, and the link thread counts by half. A second run confirms that share: 60% alone, and 48% + 23% with the thread.

**My wrong guess** was that such a thread is only a cost. In that second run it halved the node's rounds, and the median confirm at 40,000 sends/s was 36 ms with it and 42 without. So the threshold
of the smoothed load is 70%, not 80%. A lower one would buy those 6 ms with a sixth more CPU on the fleet, and would also start threads on three half-idle nodes. From 55%, a saturated node gets its thread
after 0.4 s instead of 0.3, and from idle after 1 s. The new rule was tested on sequences of samples; its own gain in CPU was not measured. After a [comparison on 30 machines](../measurements/where-the-time-goes.md#variants), a node with ten or more peers got a threshold of 45%.

## What remains in the gateway

**The goal of 0.67 is missed for the gateway on three nodes, where nothing above applies.** A profile at 3,000 sends/s, with about 110 µs per send:

| Share | Cause | Why it stays |
|---|---|---|
| 33% | Socket sends, with the receiver's TCP stack on loopback | About four per send, each to another device. |
| 12% | Other system calls | One read per message, and a poll and a sleep per round. |
| 8% | Page faults | Probably the queues of that overloaded run. They were 0.1% on 30 nodes without an overload. |
| 11% | AES-GCM, and the masks of shared writes | See above. |
| 8% | Copies, 3.5 points of them in and around rustls | rustls 0.23 copies each record twice in each direction, and 0.24 is not released. |
| 28% | Everything else. No function exceeds 1.3%. | Mostly the first touch of a connection, a subscription or a new buffer. |

On the fleet, a fifth of a gateway is the one kernel function that wakes another thread. `benchmarks/count-work` shows that the fixes since 0.4.0 added little: 51,800 instructions, 12.6 allocations,
113 KB of copies and 6.05 system calls per send then, and 53,400, 12.2, 110 and 6.4 now. Those instructions take an estimated 10 µs, so the prototype's 16,000 would save under a tenth.

| Tried | Result |
|---|---|
| Prefetching the slots and the TLS state of 16 connections at a time ("Prefetch the state of a round's connections") | The affected functions lost about 2% of the gateway. In three side-by-side runs the total was 32% higher, 12% lower and 4% higher, which is this machine's noise. Reverted. |
| jemalloc with huge pages, preloaded | Nodes 533, 537 and 525 µs, against 548, 548 and 582 for the same code on mimalloc, and 491, 521 and 508 for its twin, whose nodes do the same work. No gain shows. |
| No purging in mimalloc | Nodes 603 µs against 610, in one run |

**Pure ACKs** are 29% of the packets between 30 local nodes, 41% of those from gateways to nodes, and 64% of those from devices. Linux sends one for every second segment that has no answer, and after 40 ms.
No socket option prevents that. An application's ack could replace some, but costs its receiver more than the packet that it saves. Nothing was changed.

## The peer comparison at 512 bytes

It fell from 0.74 to 0.56 of Valkey's efficiency, and only a tenth was explained. **The likely cause is the gateway, although the ratio omits its CPU time.** The driver connects while the gateway is idle, so one
worker gets every connection. At 31 to 36 µs per send, that worker is saturated near 30,000 sends/s, and the published run passed only at 26,880, after two reductions. A saturated worker moves connections to the others. Each
reader has 128 subscriptions, and for each the nodes then open a channel and read a majority. X25519 took 3 to 12% of the nodes in runs whose channels were meant to be warm; writes that avoid a stalled node add to that.

These ran side by side once, at a load average of 150 to 200, where a worker gets a fifth of a CPU and saturates early. None met the latency limit, so they suggest the cause and do not measure the ratio.

| Offered sends/s | System | Confirmed/s | Server µs per send | Moved connections |
|---|---|---|---|---|
| 8,000 | One gateway | 4,321 | 269 | 183 |
| | `GATEWAY_COUNT=4` | 6,598 | 178 | 0 |
| 5,000 | 0.4.0 | 2,676 | 328 | |
| | Now | 4,880 | 303 | |
| | Valkey | 4,996 | 174 | |

The default stays one gateway, so that the ratio compares with earlier ones. The nodes' profile at 512 B is flat: copies 7%, AES-GCM 7%, the first touch of new memory 5%, the allocator 4%, and then cache misses in tables of
100,000 mailboxes. Sockets are 5%, so the links cannot supply a factor of two.
