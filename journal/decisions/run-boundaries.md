# When runs are merged

**Problem.** Sorted runs have no sequence numbers, but each boundary between two runs tells someone with the storage
key how many of a mailbox's cells arrived after some time. Two sleepers of one group receive the same cells. The goal
is that such an attacker pairs at most 5% of an aged store of 100,000 mailboxes. A prior model gave 9% for tiered runs
at 40,000 mailboxes, with a nearest-neighbor attack on one disk.

All figures are from `sorrel-sim audit-model --release-after 7d`, seed 1 unless stated, with a standard error of 0.3
points near 5%. Write amplification (WA) is per cell that stays, and was computed from the model's merges.

## First design: few runs, independent random schedules

Each shard merged a run once it was at most 4 to 12 times the newer ones, at random times (`9abed6c`).

| Attack | 1 disk | 3 replicas |
|---|---|---|
| Nearest neighbor on interpolated counts | 0.6% | 2.4% |
| Likelihood of the exact counts | 3.2% | 23.3% |
| That, plus the log | 4.2% | 24.1% |

Two wrong guesses. The nearest-neighbor attack is not the best one: interpolation blurs counts that are exact, and
two curves that must fit one monotonic process exclude almost every candidate. And independence, which protects group
mates in different shards, is harmful between replicas: three disks give three times the boundaries.

## Options

| Option | Verdict |
|---|---|
| Blur each boundary, by leaving a random share of old cells in the newer run | Rejected on paper. Replicas hold the same cell IDs, so intersecting them removes independent noise, and the operator knows any shared key. |
| The same boundaries for all shards | Group mates then have identical counts. The audit's test with unmerged runs pairs over 90%. |
| The same boundaries for the replicas of one shard, from the wall clock and a keyed phase | Built (`60f74e9`). |

## Tuning the schedule

Three replicas, best attack with the log. These runs had a size-ratio guard in place of the final limit on bytes per period.

| Level ratio | Levels | Smallest merge | Checkpoint | Shards | Paired | Log alone | WA |
|---|---|---|---|---|---|---|---|
| 12 | 4 | 60 s | 20 s | 64 | 7.5% | 1.8% | 22 |
| 12 | 4 | 60 s | 10 s | 64 | 7.4% (one disk: 6.0%) | 0.7% | 22 |
| 12 | 4 | 60 s | 10 s | 1,024 | 5.2% | 0.7% | 31 |
| 12 | 4 | 30 s | 10 s | 64 | 5.6% | 0.7% | 26 |
| 16 | 4 | 30 s | 10 s | 64 | 7.2% | 0.7% | 27 |
| 32 | 3 | 60 s | 20 s | 64 | 5.6% | 1.8% | 39 |
| 40 | 3 | 60 s | 10 s | 64 | 5.1% | 0.7% | 44 |
| 20 | 4 | 20 s | 20 s | 64 | 6.0% | 1.8% | 32 |
| **20** | **4** | **20 s** | **10 s** | **64** | **5.0%** | 0.7% | 32 |
| 20 | 4 | 20 s | 10 s | 128 | 4.6% | 0.7% | 32 |
| 24 | 4 | 20 s | 10 s | 64 | 5.3% | 0.7% | 35 |
| 28 | 4 | 20 s | 10 s | 64 | 5.3% | 0.7% | 39 |

The chosen row was picked on seed 1; seeds 2 and 3 give 5.3% and 5.2%. **So at 64 shards the modeled store is at the
goal, not clearly under it.** The nearest-neighbor attack gets 0.8%, and real files with an hour of cells give 1.9%.
More rewriting does not help further. Up to 1.6 points come from group mates that share a shard, and so all boundaries.

WA 32 sounds worse than it is: this population adds 0.6 MB/s, so merges write about 19 MB/s. A scheduled merge is capped
at 512 KiB per second of its period, so a burst or a bulk copy is not rewritten twenty times.

The model flatters one thing: its replicas reach the garbage limit together. A replica that copied a shard later has
its oldest boundary at another time until the next 44-hour merge. The next step would be padding cells from senders, at
a secret rate per mailbox, which also addresses the 22 to 26% of a fresh store. It was not built.

## The audit against the baseline

The first adjacency attack scored 0% on fjall's files. The baseline sorts each commit by key, and the attack skipped
sorted files. With commits as neighborhoods it pairs 16% after 40 s of the reference workload, against 0.02% by chance;
sequence numbers alone pair 10%. The machine was overloaded, so commits were large. On the
tests' leaky stores, each attack that is aimed at a leak pairs over 90%.

## Second design: no boundary at checkpoints, and even phases

The schedule above left the modeled store at the limit. Same command and seed, one change at a time where possible:

| Change from the chosen row above | Paired | Counts alone | WA |
|---|---|---|---|
| None | 5.0% | 4.5% | 32 |
| 256 shards | 4.8% | 4.4% | 31 |
| Phases spread by the golden ratio instead of at random | 4.7% | 4.2% | 31 |
| Each flush merged at once; higher levels unchanged | 4.1% | 3.4% | 41 |
| That, with 256 shards | 3.5% | 2.8% | 41 |
| That, with spread phases instead | 3.5% | 2.8% | 41 |
| Merged at once, with checkpoints every 5 s (levels at 7 minutes, 2 and 44 hours) | 3.7% | 3.4% | 45 |
| Merged at once, levels at 17 minutes and 33 hours only | 4.4% | 3.8% | 55 |
| Merged at once, levels at 200 s, 67 minutes and 33 hours | 4.2% | 3.6% | 36 |
| **Built: merged at once, exactly even phases, levels at 3 and 81 minutes and 36 hours** | **3.0%** | 2.3% | about 40, on paper |

Seeds 2 to 5 give 3.6, 3.2, 2.9 and 3.2%. The attacks are unchanged, and the model calls the store's own planner.

The wrong guess was that mates in one shard were the main leak; four times the shards gained 0.2 points. The main leak
was the unmerged flushes. A checkpoint is a boundary in every shard at once, and three replicas have three phases, so a
blob of the last half minute was dated to a few seconds. Random phases were the other: some pairs of shards merge
almost together, and exact counts then identify a mate. The level ratio is odd so that even spacing holds at every level.

Rejected on paper: promoting only the cells whose keyed hash is in a class, which adds binomial noise that replicas
share but doubles the number of boundaries; and aligning the replicas' checkpoints, which would put all three flushes
in the way of the same commits.

A flush above 640 KiB per shard is not merged at once, because at that rate the old schedule rewrote a lot and still
left many runs. That raised the fresh store from 22 to 31% (three runs) to 23 to 38% (four runs, on a busier machine,
and after devices began to delay their acks). An aged store under such a load was not measured.

## Live timing

A recording switch in the servers was ruled out. A node's log turned out to be a complete record of arrival order for
whoever follows it with the key, so the node's recorder only reads files. At the gateway, recording inside the load
generator's devices would have included the generator's own scheduling, so a TCP forwarder records instead, and the
attack does not match two downloads. A node pairs 67 to 71% and a gateway 24 to 37%; the gateway's figure rose as the
machine's load fell.

## Live timing on 0.1.0, in full

The servers have no switch that records traffic, so two recorders stand for modified processes during a real run of
40 s. At the node, one follows the log with the node's credentials, which gives the order, mailbox and size of each
append. At the gateway, a TCP forwarder notes the time and size of each transfer, and each device has its own address.
The attack pairs endpoints whose transfers are close and of matching sizes.

| Recorded at | Endpoints seen | With a group mate among them | Paired (three runs) | At a quarter of the rate (one run) |
|---|---|---|---|---|
| One of 3 nodes | 12,000 mailboxes | 90% | **67 to 71%** | 72% |
| One of 2 gateways | 4,200 addresses | 57% | **24 to 37%** | 44% |

Chance is 0.03%. These are lower bounds: the recorders see less than the processes do, the machine was overloaded,
which blurs a gateway's timing, and a longer recording pairs more. In a larger cluster one process sees fewer pairs.
The node's figure needs no modified program: **reading a running node's files continuously, with its credentials, is
enough**.
