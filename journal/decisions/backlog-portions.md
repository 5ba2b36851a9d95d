# How a device takes a backlog that exceeds its free space

**Problem.** [Bug 31.3](../bugs/bug-31.3-backlog-exceeds-free-space.md). A mailbox has no order, and the relay must not learn one. Only a message's first fragment names its record.

| Option | Result |
|---|---|
| React to the first failed commit. | Rejected on paper. The storage is then full of acked fragments, which may be the only copy. |
| Ack only usable data, and discard the rest on a full disk. | Rejected on paper. Every short sync on a slow link would lose its progress, with any free space. |
| Put the sequence number into every cell. | Rejected on paper. It changes the cell, and helps no backlog that is stored already. |
| Learn the order anew in each process. | Rejected by calculation. A command or a background task then downloads the rest twice per portion. |
| **Ask the storage for its free space, skip what does not fit, and store the order.** | Built |

A device with little space still takes a quarter of it at random, so a small backlog needs one download.

**Measured** with `sorrel device recv` and `prune` in turn, 60 MiB of blobs and 40 MiB free, of which 8 MiB are the margin. The figures are the cells that the nodes pushed per stored cell, in one run each.
They precede [49.7](../bugs/bug-49.7-small-blobs-overfill-a-portion.md), which makes portions of small blobs smaller.

| Blob | 5 KB | 100 KB | 1 MiB | 10 MiB |
|---|---|---|---|---|
| Downloads | 3.6 | 3.1 | 3.1 | 4.2 |

After the fix of [48.1](../bugs/bug-48.1-portions-behind-a-gap.md) they were 4.3, 3.4, 3.4 and 4.2, and just before it 4.1 at 5 KB. Two changes were then tried, on a saturated machine, with one or two runs each:

| Change | Cause | Downloads before and after | Result |
|---|---|---|---|
| After a portion that can be pruned, the next pass waits for a `prune`, a sync or 5 minutes. | After 10 s, `recv` downloaded the mailbox again for the little space that was left. | 5 KB: 4.14, 3.84 | Kept, if the rest cannot fit ([92.4](../bugs/bug-92.4-backlog-that-fits-waits-for-a-prune.md)) |
| The first message after a portion takes the space that the portion turns out not to need. | At 10 MiB a portion is one blob, because joining it takes its size again. That leaves 8 MiB unused. | 10 MiB: 4.23, 3.54. 7.5 MiB: 4.07, 3.08 | Built in 2e24a429, and reverted: one run of four never got its last blob, and another filled the disk for a round. Neither was traced. |

So the goal of four downloads is met at 5 KB, and missed at 10 MiB with 4.24. Blobs below 5 KB were not measured, and need more passes, because each takes 2,800 bytes beside its cells.

**Wrong guess.** The simulator passed at once, and the first runs on SQLite delivered nothing at 5 KB and at 10 MiB. The model relay has no limit on unacked cells, and the simulated disk has no write-ahead log.
