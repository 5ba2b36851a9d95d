# Replica repair

**Problem.** Replicas miss writes, and nothing on disk may record arrival order, so there are no hints and no
log positions to resume from. Three jobs need the difference between two replicas: anti-entropy, shard
transfers, and the majority read before `caught_up`.

**Decision.** One pull protocol for all three, with a stateless responder. They differ only in the first query,
the rate limit, and whether the responder must be a voter.

## Options

| Option | Result |
|---|---|
| Exchange the ID list of a differing mailbox | On paper: 16 bytes per stored cell, 800 KB for one missed write in a mailbox of 50,000. Not built. |
| Invertible Bloom filters | On paper: one round trip, but a size estimate first, and more state per mailbox than the 200 bytes allowed. Not built. |
| Range summaries, 16 parts per level, continued inside a mailbox | Built. Cell ranges split by count, because writers choose cell IDs. |
| A request per shard and peer each second | On paper: about 3 KB/s per peer on 3 idle nodes. Replaced by one summary in the heartbeat. |

## Measurements

Bytes on all links while one of three replicas catches up on 50 cells (51,200 bytes), in virtual time.

| Version | 3,000 mailboxes | 30,000 | One mailbox of 5,000 | Of 50,000 |
|---|---|---|---|---|
| Lists ranges of up to 32 entries | 106,448 | 177,697 | 61,964 | 65,159 |
| Up to 8 entries | 106,455 | 132,730 | 62,123 | 66,805 |
| The returning replica pulls first | 75,820 | 84,817 | 57,188 | 58,933 |

The wrong guess was that the overhead belonged to the stale replica's pull. Most of it was the two current
replicas descending the same differences to find nothing. They now wait a second for a returning peer that has
fewer cells.

Under load the summaries always differ by the writes in flight, and the fear was that repair would fetch those
again. At 50,000 appends per second for 30 s it fetched 1 cell: the write arrives before the descent ends.

## What failed

- Space was checked when a fetch was sent. One window of 16 responses took a node with a capacity of 1,000
  cells to 1,784. It is now checked when the response is stored as well.
- A replica without space fetches nothing, so it kept its lease and never pushed a cell that it had missed. Its
  subscriptions now repeat their majority read, which ignores the space level.
- Answered writes stayed in memory for a replica that was being dialed, and counted toward overload. A dial to a
  paused node takes 10 s to fail, so one paused node would have shed writes. Found by reading the code.
- A replica dropped a damaged cell and kept answering majority reads. The first draft accepted that as a transient
  double fault. The simulator showed an early `caught_up` in 1 seed of 600, and that a move at that moment deletes the
  last copy. Discarded cells are now recorded durably, and exclude the replica from reads that cover them.
- The majority read ignored the space level altogether, so a small replica that had missed a large backlog filled its
  disk and never served the mailbox. It now fetches one batch beyond the limit and then redirects.

## A small catch-up

Catching up on 51 KB of cells takes 58 to 86 KB (`cargo test -p sorrel-relay --test node catch_up -- --nocapture`).
