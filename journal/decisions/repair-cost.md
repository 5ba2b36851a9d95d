# The cost of repair, and bounded rounds

**Problem.** A traced build of a9c595e3 showed three causes of the tail in the relay core.

1. Under load two replicas always differ by the writes in flight. Each shard was pulled once a second per peer, and the descent ended by listing a whole mailbox on both nodes:
   up to 255,000 cells a second, 17 ms at a time. Above about 2,000 mailboxes per shard the delay sustained itself.
2. Cell IDs are random, so a few missed cells touch every range of a large mailbox. A returning node listed all that it stored, with five messages per missed cell.
3. Some rounds grew with the state: a table's growth (up to 239 ms), a scan over all subscriptions per closed link (up to 4.7 ms each), and scans over tombstones.

## Writes in flight

| Option | Result |
|---|---|
| Record a shard's changes during its pull, and skip a range that had the peer's summary since the start | The lists fell from 255,000 to 1 cell a second in the traced build. It still needs two messages and 16 summaries per shard, peer and second. **Kept** for the pulls that remain. |
| Always keep the last 500 ms of changes, and match each shard's summary in the heartbeats | **Kept.** Writes in flight cause no message at all (`writes_in_flight_cause_no_pull`). |
| The same, with all summaries in every heartbeat | A restart that missed nothing sent 18 KB, and failed its test's limit of 8. They are now sent only after a change. |
| Pull fewer shards per second | Not built: a dropped write would wait a minute with 2,048 shards. |

**Why 30 nodes still ran 4,400 pulls a second without a fault.** A summary matches only if the peer had applied a prefix of this node's order. Writes from several coordinators reach the replicas in different orders, and that test has one.
With 500 writes a second and links of 10 ms, this share of the possible pulls (one per shard, peer and second) ran, and none repaired a cell. About 0.05 is the start.

| Coordinators | Writes per shard within one link delay | Share |
|---|---|---|
| 1 | 5 | 0.05 |
| 3 | 0.08, 0.3, 0.6, 1.25, 2.5, 5 | 0.06, 0.17, 0.38, 0.74, 0.95, 0.97 |

So the rate has a limit of six pulls per shard and second, whatever the load. Matching subsets of the newest changes, or waiting for further heartbeats, would lower it. Neither was built: the first changes the proof
on which tombstones expire, and the second delays every real repair.

## Catch-up

| Option | Result |
|---|---|
| Peers list the IDs that an absent replica misses, in memory | **Kept.** The lists are hints, and a comparison follows, so no promise depends on them. |
| A set sketch per mailbox | Not built. Each side would still hash its whole index: 0.45 s for 1.8 million cells, the whole budget. |
| List the newest layers of the store | Not built. It would survive a peer's restart, but an aged layer is up to ten times the missed part. |

The lists have no order of arrival, and never reach the disk. Without one, a step lists at most 2,048 entries, and a leaf has 128 cells instead of 8.

**Wrong guesses.** A healthy node should hold back its own pull while the returning one catches up. Deciding who has returned by the counts of cells failed
when as many were removed as added: 184,604 cells were listed. It is now the peer that became live later than another. Comparing the 16 parts of a shard after the hints doubled the bytes of a small catch-up, so the whole shard is compared first.

## Rounds

Tables grow in segments or are B-trees. Ending, shedding and refreshing subscriptions are sweeps of at most 500 per round, and an ended subscription
reads nothing while it waits for its sweep. `tests/node/rounds.rs` counts that work, and the example `stalls` of `sorrel-node` times it at production size.

Still unbounded: a node that forwards subscriptions to other pods ends all those of one link or tunnel in one round.
The periodic scans of pending writes and majority reads are bounded only by those queues' limits.

## Imports

One page of 1.5 MiB per round trip gave 30 MB/s across regions. Larger pages would lengthen rounds, so a request may now name its predecessor instead of a key,
and up to 16 pages of 512 KiB are in flight. Rates and the pause live in the operator's record, not in the cluster map: that needs no new map format, and no leader.
The first version chose each import's source at random, and often used one link of two: 45 MB/s, against 120 with both. Plain TCP carried 55 and 34 MB/s on those links.

## Results

On an idle machine with 32 cores, both builds without LTO, one run per row. The new build is 6250536d with the store's segmented tables and the longer ticks, so no row is one change's own gain.
Three nodes are behind proxies with a round trip of about 5 ms. Latencies are p99 confirm in ms, per phase.

| Scenario | a9c595e3 | New | Goal |
|---|---|---|---|
| Large mailboxes, four phases of 25 s | 101, 75, 118, 114 | 63, 62, 65, 65 | The last within 1.15 times the best: met |
| Many mailboxes, five of 15 s | 10,092, 7,406, 1,163, 3,211, 1,548 | 142, 203, 203, 101, 160 | **Missed** (1.58). The median fell from 280 and more to 29. The cause of the rest is unknown: the nodes' two CPUs were about half idle, and the generators' lag was not recorded. |
| A kill: before, down, three after | 84, 90, 105, 117, 129 | 58, 77, 63, 56, 58, and again 64, 82, 71, 66, 62 | 1.5 times: met |
| A pause: the same | 85, 110, 69, 91, 93 | 58, 96, 60, 56, 64 | **Missed** (1.64). An earlier phase without a fault had 150. |
| Eight missed hours in 320 mailboxes, less an empty restart | 11.3 s | 0.4 s | Ten times: met |
| The same in 40 larger ones | 5.3 s | 0.1 s | Met |
| Longest round of `stalls` | not run | 6.0 ms | 10 ms: met. Without the store's change it was 257. |
| Rebuild of 1.2 GB with its start, round trips of 30 to 80 ms | 46 MB/s | 61 MB/s, before the sources were balanced | 80% of 89: not shown. The window takes about 10 s to open. |
| The same within a region | not run | 193 MB/s, in 6 s | Not compared with a disk |
| Cores at 700 sends/s, 2,048 shards against 64 | not run; earlier about 1.05 against 0.38 | 0.49 against 0.35 | **Missed** (1.4), before the status became less frequent |

**The rebuild's rate.** The figures above include the node's start and its joins, about 5 s for any size. In one trace of `benchmarks/operations rebuild` across 50 ms, 666 MB took 12 s, or 57 MB/s, but the copy itself ran at about 100.
Its link was limited by the kernel's send buffer of 4 MiB, and plain TCP carried 83 to 111 MB/s in other runs. The benchmark now prints both rates. No run on an idle machine has them side by side:
at a machine load of about 140 the copy fell to between 10 and 36 MB/s, probably because its window yields to any delay.

**Later.** These bounds did not hold behind a backlog: see [bug 23.300](../bugs/bug-23.300-repair-sustains-an-overload.md).
