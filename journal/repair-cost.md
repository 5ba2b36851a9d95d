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
