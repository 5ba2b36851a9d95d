# Link threads

**Problem.** At the [peak on 30 machines](../measurements/peak-on-thirty-machines.md) the node's thread was 52 to 79% busy, and the loss of a zone saturated it.
On three local nodes, the replication core and the store take about 45% of that thread. The rest belongs to links: the kernel (15%), AES-GCM (13%), public-key
operations (8%), and most copies and decoding. With 120 links the kernel's share is larger.

| Option | Verdict |
|---|---|
| Lanes: several cores in one process, each with its shards, log and links | Not built. Links grow with their square, and packets are already the largest cost on 30 machines. The map would need machine IDs. |
| A pool for X25519 alone | Not built. It takes 8% from the thread. |
| A parallel read phase and write phase in each round | Not built. The core waits during both, and for any helper whose vCPU the host has taken. |
| Links always on other threads | [Measured earlier](node-threads.md#links-on-the-nodes-thread) at 44% more CPU, with Tokio. |
| **Two groups of links, which move to their own threads under load** | Chosen. A quiet node pays nothing, and both placements run the same code. |

## Design

The gateways' links move once the node's thread has used 80% of a CPU for 300 ms, and the peers' links follow by the same rule. A group returns after 2 s in which both
threads would have fitted into one. The measure is CPU time, because a thread that waits for a CPU gains nothing by another thread.

A link thread decodes windows of inputs into a queue of about 1,000. The rest stays in the sockets, so senders still notice a backlog. The node hands over its output once per
round, and its tick still decides when links are written. It blocks if 16 batches wait. A link thread never blocks on the node.

**Turns.** A link was served one message per turn. In the outage, the six busy gateway links of a node therefore waited for seconds beside 54 light ones. A turn now
takes up to 128 frames from any number of messages. The inputs of several links also share one pass of prefetches.

## Measurements

The driver of `benchmarks/compare-peers` on 08abda2e without LTO and without the gateway's bulk window. Three nodes on 6 CPUs of a quiet VM, one run of 8 s per cell. Cells are
confirmed sends/s, node CPU per send in µs, and the confirm p50 and p99 in ms. The threads and the turns were not measured apart.

| Load, and offered sends/s | `worker_threads = 1` | Link threads |
|---|---|---|
| 512 B, 30,000 | 26,900; 125; 1,182, 2,837 | 30,400; 136; 55, 221 |
| 512 B, 38,000 | 33,300; 105; 964, 2,841 | 39,100; 135; 255, 648 |
| 512 B, 48,000, 12 CPUs | | 49,700; 131; 338, 1,375 |
| 2 KiB, 15,000 | 12,500; 287; 1,752, 3,312 | 15,300; 297; 60, 155 |
| 512 B on new channels, 13,000, 12 CPUs | 12,800; 252; 234, 563 | 13,000; 322; 43, 69 |

**A node keeps up with at least 1.5 times the rate, for 3 to 29% more CPU per send.** A part of that is the smaller batches of a node that is no longer behind. A cluster
with 120 links per node should gain more, since the kernel's work moves too. It was not measured here. So three times the peak on one node is not shown.

**The threshold** was first 70% for 200 ms. Bursts then started a thread in the three-node benchmark, whose nodes are half idle on average. It took 17 to 78 µs per send.

**A failure.** `rustix` reads the clock through the vDSO, which it found in an auxiliary vector that valgrind does not rewrite. Every node crashed in `benchmarks/count-work`.
