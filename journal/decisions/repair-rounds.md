# How much one answer to a repair request carries

## Problem

A dormant device whose holders are only woken in turn gets one answer per round. Answers had 8, 16 and then 32 MiB, so 100 MB needed
at least five rounds, and nine at e374a68. A holder also ended an answer on a report of pressure from the previous round.

## Options

| Option | Rounds for 100 MB | Why not |
|---|---|---|
| A first answer of 8 MiB, then up to pressure | 3 (computed) | 45 MB would take two instead of one. |
| Up to the quota | 2 (computed) | Every other member's sends are refused until the requester wakes. |
| Up to pressure, at three quarters of the quota | 3 (simulated) | Chosen. |

The windows had two other jobs, which now have their own rules.

- **Duplicates.** Every holder that was offline has a request, and all answer when they return: 27,604 cells for a backlog of
  10,300 with three holders, even with windows. The requester now withdraws the other requests once a record has arrived. Doing so
  on the first cell would let two slow holders cancel each other's large blobs for ever.
- **An unread answer.** It would keep the mailbox under pressure, and each later send would cause an urgent release. After `R` its
  holder releases the later half, under the two-holder rule. Releasing all of it would starve a device that wakes less often than that.
