# When to release the newer copies of an evicted device

## Problem

An author releases a dormant peer's copies every 1 to 2 `release_after` (`R`), so the mailbox holds about five days of traffic:
0.8 of the 6.4 TB that a node is extrapolated to store. Once the peer lacks released records it needs a holder anyway, and newer
cells gain it little. The guess was that releasing them on the second holder's acknowledgment would also keep them off the disk,
because a node flushes its memory tier only every 10 s.

## Options

Every option keeps the two-holder rule. Simulated with `sorrel-sim retention workloads/reference.toml --devices 80 --days 40
--traffic-divisor 1`: 158,197 blobs, 27 dormant devices, one run each. Commit 88e210f
has the variants and the two further counters. *Stored* leaves out the 63,000 cells that have no second holder. *Flushed*
counts each cell of any mailbox by its chance of meeting a flush.

| Active devices always online | Stored cells | Write requests | Flushed cells |
|---|---|---|---|
| After 1 to 2 `R`, as before | 103,880 | 687,067 | 846,235 |
| **After an eighth of that** | 13,910 | +0.7% | +0.1% |
| On the acknowledgment | 89 | +29.0% | +3.2% |
| On the acknowledgment, with the last copy left in place of a status | 250 | +10.0% | -3.2% |

| Online for 2 minutes in 12 hours | Stored cells | Write requests | Flushed cells |
|---|---|---|---|
| As before | 120,612 | 43,862 | 1,629,860 |
| **An eighth** | 29,456 | +5.9% | 0.0% |
| On the acknowledgment | 15,660 | +16.5% | +0.3% |
| With the last copy left | 22,583 | +6.5% | -0.2% |

The guess was wrong. An acknowledgment takes 4 to 8 s at best and minutes in a large group, and the status that must precede a
release is itself a cell that stays. A request costs the relay far more CPU than a stored cell, so the eighth is kept: 76 to 87%
fewer of these cells. `sorrel-sim audit-model --group-count 100000` links 2.7% of the mailboxes at `--release-after 21h`, and 4.4% at `7d`.

## Other storage that was checked

| Case | Before | Now |
|---|---|---|
| The partner of a pair is removed | Freed since the roster log | A test covers it. |
| A sender whose large blob is refused starts again | 192 KB uploaded: the window grew on the stored cells, and was refused four times | One cell. The progress is stored exactly after a refusal. |
| Groups of three with one dormant device, a quota of 256 KiB, after a clock jump of 540 days (real processes, 10,129 sends) | 2,347 refused at e374a68 | 1 refused |
| A clock jump, or a suspension, within an hour of the sends | No release for another 1 to 2 `R`: the timer started with the first review | It starts with the send. |
| A copy uploads inherited blobs for its original | Never released, because an author counts as having acknowledged its records. That blocked a small mailbox. | Released like other copies. |

Still open: the confirmed part of a blob is not released before the rest is. Four senders that each have part of a 16 MiB blob in
one dormant mailbox are refused until its owner wakes.
