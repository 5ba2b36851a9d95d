# 23.300 Repair sustains an overload

**Found by** the [peak on 30 machines](../measurements/peak-on-thirty-machines.md), on 48f2d2b2.

**Symptom.** A zone was silent for 60 s at 40,000 sends/s. Nine minutes after its return, and three after the last send, about half of the replicas were not caught up. Over 1% of the
sends of each minute were still unconfirmed.

| Per node, of 13 sampled, and second | Before (one node) | 80 s after the return | 8 min after, without new sends |
|---|---|---|---|
| Cells listed for repair | under 100 | 53,000 to 432,000 | 52,000 to 914,000 |
| Cells repaired | 0 | 0 on ten nodes, at most 4,400 | At most 507 |
| Nodes whose thread is 99% busy or more | 0 | 7 | 7 |
| Most layers of a shard (appends are refused at 48) | | 33 | 60 |

Listing began during the outage, at 100,000 to 160,000 cells/s on exactly the slow nodes. No cell was missing then, because every confirmed write was on both live replicas.

## Causes in repair

1. **Delay looked like damage.** Writes in flight were recognized only if this node had had the peer's exact summary within 500 ms. Behind a longer backlog, or with several coordinators, every
   active mailbox differed, and was listed on both nodes. With 20 layers an entry takes an estimated 2 to 4 µs, ten times what the budget assumed.
2. **The budget was per round.** Nothing limited the share of a second, and a thread that listed between its inputs did not count as saturated.
3. **One late answer discarded a pull.** Steps waited behind those lists for more than the timeout of 3 s. The next pull started again, and the pages of missed IDs that the last one had taken were gone.
4. **The healthy nodes pulled from the returning ones,** after 500 ms without a fetch, and so compared every mailbox that the outage had changed.
5. **A majority read kept comparing with the slowest replica** after it had its majority, and after its subscription had ended.

The [merges](../decisions/merge-backlog.md) and the [gateways](../decisions/gateway-saturation.md) had causes of their own.

## Fix

[A mailbox is compared by its newest changes](../decisions/comparison-by-changes.md). A pull repeats a late request with a timeout of four round trips, up to 24 s, and has up to 64 small ones in flight instead of 16.
While inputs wait, the steps that no device waits for spend a credit that live traffic earns: nominally an eighth of the thread, and at least one step per tick. A slow pull is followed by a pause of its own length.
A returning replica with fewer cells gets 60 s to pull first. A finished majority read drops its other pulls.

That left the feedback itself in place. [32.4](bug-32.4-pulls-restart-without-progress.md) has since replaced the repeated requests by checks.

**Test.** `sorrel-relay/tests/node/overload.rs`.

| Scenario, with mailboxes of 10,000 cells | Before | Limit |
|---|---|---|
| Cells listed during 400 writes behind a delay of 700 ms | 377,458 | 10,000 |
| Cells listed for 8 dropped writes | 172,336 | 2,000 |
| Cells listed by one majority read | 43,084 | 500 |
| Most cells listed in a second by a saturated node that has to list | 164,368 | 40,960 |
| A catch-up whose round trip rises to 4 s | Does not end | Ends |
| Writes replicated for 5,000 appends without a majority (see below) | 188,642 | 2,500 |
| Start pulls of saturated nodes | 30 s with the share of repair | 4 s |

## On one machine

Six nodes on tmpfs, two per core, with the mix of `workloads/peak.toml` and 8,000 devices. Two nodes and a gateway are paused for 25 s. The map had no zones, so some shards also lost their majority,
and devices returned with their outboxes. One run per cell, on an idle machine, without LTO. The new build is 88624c1b: it has the gateways' changes, and lacks those of the merges and of cause 5.

| Sends/s | Confirm p99 in the three periods of 15 s after the return, s: 17fbd778 | New |
|---|---|---|
| 4,500 | 20.6, 6.9, 0.06 | 15.5, 0.29, 0.04 |
| 5,750 | 40.1, 25.3, 12.3, with 207 of 768 replicas caught up and 27,700 duplicate cells/s | 25.2, 13.2, 2.6, with 393 and 4,500 |
| 7,000 | 43.8, 28.8, 13.8 | 43.0, 27.9, 13.2 |

At 7,000 the cores need longer than the run for the sends that waited. The new build still listed 200,000 to 700,000 cells/s while it caught up. A trace of every query showed that majority reads on the returning nodes
were 70% of that, which led to cause 5. It also showed that a range of 600 cells was split into 16 parts, each of which scanned 450 entries again.

## After a power loss of all nodes

With those changes, 30 machines recovered from the loss of a zone. But nine at 12,000 sends/s still lacked majorities five minutes after all had lost power, and regained a shard every 4 s.

| Cause | Fix |
|---|---|
| A coordinator sent each write without a majority again in every tick, with its cells: 20 times, and 200,000 messages/s per node. | A replica votes `Waiting`. One write per shard and tick asks again, and after 1 s new ones are refused unsent. |
| The new share of repair also limited the start pulls, which had 8 of up to 40 pulls in it. The limit per round left them about a twentieth of a round of 10 ms. | They are urgent on both nodes, like quorum reads. While inputs wait, urgent steps may take as long as the round's inputs. |
| Each node took its shards in random order, so few had two voters early. | All take them in one order. |

Heartbeats could have listed the waiting shards instead, but a coordinator hears only its neighbors. The existing `Abstained` could not serve, because damage causes it for single mailboxes.

Three nodes that share one CPU, at 2,000 sends/s, one of them 15 s behind: of 768 replicas, 72, 294 and 504 voted after 13, 19 and 31 s before the change, and 630 and 768 after 13 and 19 s with it.
That is one run each, side by side on a machine at a load of 200, where neither drained in 90 s.

**Wrong guesses.** That the lists of missed IDs had overflowed: they hold about four minutes of that load. That gateways avoided too many nodes: those nodes were the slow machines.
