# Moving subscriptions back to a node that returns

**Problem.** A subscription stays on its node for as long as the device stays connected. After a rolling restart, three
nodes served 2,023, 977 and 0.

| Option | Assessment |
|---|---|
| Give every subscription a lifetime | Not built. With an hour, 3.7 million connections cost 1,000 subscriptions a second forever, and wake idle phones. |
| End subscriptions on the fullest node until the counts are even | Not built. A gateway does not know which nodes can serve a mailbox, so with uneven shards it would never stop. |
| Remember only that the channel's first choice was absent | Not built. A channel expires after an hour, so the successor of an old subscription has a new, random first choice. |
| **Remember the node per subscription, and pass it on through the connection** | Chosen. Without an absence nothing moves. |

The runs have 3,000 connected devices, one gateway and 300 sends/s, on a shared 32-vCPU VM at a load average of up to
275. Each node is killed for 2 s, at 3, 10 and 17 s. One run each:

| The 30 s before the first move | Before | After the restarts | At about 90 s |
|---|---|---|---|
| Start again at each absence | about 1,000 each | 1,982, 1,018, 0 | 1,456, 1,544, 0 |
| **Only pause during an absence** | 1,027, 1,000, 973 | 2,023, 977, 0 | 1,027, 1,000, 973 |

The first version passed its tests. On the busy machine it stalled, presumably because pings that were 70 ms late
kept resetting it. The second moved 1,491 subscriptions. The p99 of delivery was 117 ms in that minute and 84 ms after
it, which at this load shows nothing either way. It was not measured with more nodes than replicas.

A gateway sees only its own links. It cannot tell when an erased node has its shards again, or when a replica in another
pod returns. That would take a signal from the nodes, which was not built.
