# Refilling an empty replica

**Problem.** A wiped node should refill at 60% of the slower of its disk and link, with a live p99 within 100 ms. It
refilled at 89 MiB/s on loopback, and wrote about three bytes per byte: each cell went through the log, a flush and merges,
and both replication threads looked it up.

## Options

| Option | Verdict |
|---|---|
| Copy the source's files | Rejected on paper. They have the source's keys, garbage and layers, and its merges replace them during the copy. |
| Add runs above a shard that also stores live writes | Rejected on paper. Each run and memtable holds a mailbox's absolute summary, and each tombstone in the log says whether its cell was live, so both would have to be corrected afterwards. |
| Import into a shard that refuses every other change, and pull afterwards | Built. To the protocol the refused writes are lost messages, and the pulls that decide when the node votes are unchanged. |

An export reads only runs, on its own threads, and may omit anything. It must not add a removed cell, whose tombstone may
have expired elsewhere, so the source checks each page against its memtables. An imported run has its index at the end,
because its size is unknown at the start. The resume point is the last mailbox in the manifest, so nothing else is stored.

An empty shard that does not vote now ignores acks. One ack before the node had noticed its wipe would have ruled out the import.

A dead node is replaced by moves, which `move_rate` held to 32 MiB/s. A move from an unreachable node now counts as repair.

## Page size

One page per shard is in flight, and its size follows its round trip, because votes wait behind it on the link.

| Variant | Result |
|---|---|
| From 64 KiB, target 25 ms | 50 MB/s on a starved machine, against 28 before the import. The guess is that pages shrank for delays that they did not cause. |
| From 192 KiB, target 35 ms | 78% of a 320 Mbit/s queue that every hop shared, at a p99 of 130 to 210 ms. |
| From 192 KiB, target 25 ms | On a slow link the first page inflated the shortest round trip, which doubled the delay in the unit test. |
| The same, after a first page of 16 KiB | Built. |

## Measurements

`benchmarks/refill-node`, single runs at 300 sends per second, on 22 cores at a load average of 70 to 85.

| Limit | Fetched | Rate | p99 confirm per 2 s | Before the wipe |
|---|---|---|---|---|
| A veth link of 400 Mbit/s into the node; tmpfs | 1.03 GB | 40 MB/s, 80% of the link | 121 ms with the kill, then 56 to 92 | 17 to 47 |
| Loopback; three nodes on one ext4 disk | 1.87 GB | 103 MB/s | 74 to 143 ms | 118 to 147 |

The second run was bound by CPU starvation: its threads waited two to three times as long as they ran. So it does not show
the share of a disk's speed. The node wrote 2.28 GB in it, live traffic included, and the sources read 2.7. On tmpfs at
100 sends per second, a GB cost the node's first thread 1.7 s of CPU, its import threads 1.4 s, and the export threads 1.2 s.

An imported layer ends at a time that the other replicas lack, as a pulled copy did. It has level 0, so the schedule merges
it as soon as its size allows. The audit was not run on a refilled node.
