# 23.300 Repair sustains an overload

Open. It happened in the one run that reached it, and has no test.

**Found by** the [peak on 30 machines](peak-on-thirty-machines.md), on 48f2d2b2.

**Symptom.** A zone was silent for 60 s at 40,000 sends/s. Nine minutes after its return, and three after the last send, about half of the replicas were not caught up. Over 1% of the
sends of each minute were still unconfirmed.

| Per node, of 13 sampled, and second | Before (one node) | 80 s after the return | 8 min after, without new sends |
|---|---|---|---|
| Cells listed for repair | under 100 | 53,000 to 432,000 | 52,000 to 914,000 |
| Cells repaired | 0 | 0 on ten nodes, at most 4,400 | At most 507 |
| Nodes whose thread is 99% busy or more | 0 | 7 | 7 |
| Most layers of a shard (appends are refused at 48) | | 33 | 60 |

Gateways made 12,000 redirects and 2,200 failed subscriptions a second, and saturated nodes shed up to 1,000 subscriptions each.

**Probable cause.** It is inferred from those counters. With a third of the nodes gone, the others saturate, and drop or delay messages. Their summaries then differ for many
mailboxes, and each comparison lists a mailbox of thousands of cells to find few or none. The [budget](repair-cost.md) bounds each round, but not repair's share of a
saturated thread. So the node stays behind, and differs again. Merges fall behind too, which makes each listing dearer, and finally refuses appends. Nothing limits how many
nodes a gateway avoids, so one fast node coordinated 2.4 times the mean.

**To try.** Reproduce it locally with `zone_pause` on CPU-limited nodes. Then start no comparison across a link with a backlog, limit repair's share of a saturated thread,
and cap the share of nodes that a gateway avoids.
