# Ask the peer about a late request, instead of repeating it

Three overloads of 0.4.0 sustained themselves ([32.4](../bugs/bug-32.4-pulls-restart-without-progress.md), [32.6](../bugs/bug-32.6-majority-reads-collapse.md), and the devices' 32.5). In each, a timeout repeated
work that was only slow, while the expired work still ran. So every retry has to meet four rules:

1. Its queue has a limit per node, and drops work whose requester has gone. A failed pull resumes with backoff, and destroys nothing that its retry needs.
2. Cheap and urgent steps do not wait behind bulk ones.
3. Its traffic falls when the relay slows down.
4. What it drops is counted, and its queue's length and age are metrics.

## Options

| Option | Result |
|---|---|
| A timeout of 100 s | The 0.4.0 scenario caught up in 15 s. It only moves the threshold, and a lost request then costs 100 s. |
| Repeat a late request with backoff, and limit repair's share ([23.300](../bugs/bug-23.300-repair-sustains-an-overload.md)) | Both scenarios pass, mostly because mailboxes are no longer listed. The peer still executed every copy, nothing bounded its queue, and a missed page was still deleted when sent. A read failed after five timeouts, and an empty mailbox waited behind all others. |
| A deadline in each request | It needs a common clock, or an estimate of the queue. Work that expires just before its turn gives a goodput of zero. |
| **Checks and windows** | Chosen. The listed entries of `slow_threads.rs` are the same at 10 and at 5 bulk steps a second: 961,081 for repair, and 485,664 for the reads. |

A link delivers in order. So when a `RequestCheck` arrives, each earlier request is queued, parked, answered or lost, and `LostRequests` names the last two kinds. The requester has seen an earlier answer by then, and repeats
only the rest. The same check cancels the requests of pulls that have ended. A request keeps its share of the peer's window until its answer is handled, so the queues on both nodes are bounded without any expiry.

Bulk steps go to the oldest pull, so that reads finish one after another. Small ones take turns. The four queues (urgent or not, bulk or not) get equal shares of the cost, because strict priority would starve repair.

**Wrong attempt.** To keep missed pages safe, I first let a pull ask for the next one only with no other request open. At a round trip of 4 s that was too slow for an existing test. The peer now keeps its last two pages.

**Cost.** One small message per second and peer while a request is late, and none otherwise. A lost request is repeated a round trip later than before. Nothing is on the path of a write.

## Every retry and timeout

| Where | Timeout | What follows | Why it cannot sustain an overload |
|---|---|---|---|
| Request of a pull | 1 s, 3 s for a page; doubles per loss | A check | Only a lost request is repeated, four times. |
| Check | 2 s for a silent peer, 30 s for a live one | Its pulls fail | Checks back off to half of their wait. A new link drops the old one's steps. |
| Anti-entropy | After a pull | The next, after its duration (1 to 8 s) | It resumes from the kept pages, and what was fetched no longer differs. |
| Copy and join | After a failed pull | The next, after its wasted time (0.25 to 2 s) | Imports resume at their key. A slow peer fails no pull. |
| Start pull; recovery | After a failed pull | The next, after 250 ms; 1 s | Eight start pulls at once. Only a refusal, a loss or a dead peer fails one. |
| Majority read | After a failed pull | Another in the next tick, five times | The same. Its first step only compares summaries. An ended subscription cancels its steps. |
| Seal in a pull | 2 s | The pull fails | A later answer would not count. It takes constant time, and is not queued. |
| Answer that waits for a hung disk | 2 s | The pull fails, or is rejected | The parked reads have a limit. |
| Unreadable cell | 1 s, for 10 s | **The request is repeated** | It breaks rule 1, but is bounded by 64 cells per shard, and only damage starts it. |
| Write at its coordinator | 2 s; 100 ms for busy replicas | It fails | Only a write that a replica has rejected, or a link has lost, is sent again. A [window](../bugs/bug-45.1-longer-round-trip-refuses-every-write.md) bounds a slow link to about 1 s. |
| Write without a caught-up majority | Each tick | One write per shard asks again | New ones are refused after 1 s. |
| Write in a tunnel | 24 ms of silence after a ping | Another peer, twice | Pings overtake the writes, and pauses raise the timeout. |
| Peer link | 5 s without any message | It is replaced | Any message counts, so a backlog does not end it. |
| Witnesses; proposals; offers | 0.5 s; 1 s; 1 s | Repeated | Constant size, and no queue of steps. |
| Write at a gateway | 250 ms, or more while all are late | A hedge | A budget of a tenth of the bytes, and none while the links are saturated. |
| Declined write; lost link | None | Another node | The earlier attempt has ended. Six and three nodes at most. |
| Gateway's queue | 10 s | `Overloaded` | The write has not been sent. A closed connection's writes are dropped. |
| Subscription at a gateway | A failure, or 70 ms of silence after a ping | Another node, six times | The old one is ended first, which cancels its steps. None moves if half of the nodes are silent. |
| Admission | 3 s | A retry time | The rate falls while subscriptions are slow. |

A node with a backlog probes each link ten times a second, however late the echoes are. That rate is fixed, and about a thousandth of a thread.

The simulator's fault `slow-cpu` can queue a node's inputs for many seconds. One of 150 seeds with much of it (7400084) then exceeded the 10 s for an answer, with a write that passed several such queues.
That deadline now pauses while the inputs of a slowed node wait over 1 s, as it does in a partition.

Nodes and gateways do not share the cause of 32.5, in which one repair starts others. Their only broadcast is the heartbeat, whose rate is fixed, and a difference in it starts at most one pull per shard and peer.
