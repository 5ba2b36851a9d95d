# Comparing a mailbox by its newest changes

**Problem.** Cell IDs are random and the store keeps one summary per mailbox, so finding one differing cell meant listing the mailbox on both nodes. Under a backlog every active mailbox differs
([bug 23.300](../bugs/bug-23.300-repair-sustains-an-overload.md)). Nearly all differences are recent, whether a write is in flight, was dropped, or was missed in an outage.

| Option | Result |
|---|---|
| Start no comparison across a link with a backlog | Not built. A saturated cluster would never repair, and a returning zone has a backlog by definition. |
| Keep the recent summaries for longer than 500 ms | Not built. Replicas apply the writes of different coordinators in different orders, so they never have the same state. |
| Stamp each write with a period, and compare summaries as of a past period | Not built. A hedged write has two stamps, an ack can overtake its write, and repair has none. Each is a false difference. |
| A ring of changed IDs in the node | Not built. 100 MB hold 47 s of the peak, every write pays for its index, and a restart loses it. |
| Summaries of ranges within a mailbox | Not built. It changes the stored format, and a few hundred random IDs touch every range. |
| Read the changes from the store's tiers, newest first | **Kept.** |

The memtable already links each mailbox's appends, and now also its removals of older cells. Each layer is one span of time, and has a mailbox's entries together. So the order costs no stored byte,
survives a restart, and is finest when the load is high. A quiet store merges at once, for the audit, and forgets it. There the lists of missed IDs still serve a returning node, and a full list has an idle thread.

The changes are hints. The responder states which of both sides' newest cells are live, and the requester applies that to its own digest. It then undoes its other changes, newest first, until the digest is the
responder's. A match proves the peer's whole set, as an equal summary does. Without one it asks for 16, 128 and 1,024 changes, or twice the difference of the counts, and then lists the mailbox.

The query has the requester's IDs because undoing alone is not enough: whether a cell that was appended and removed shows in a tier depends on each node's checkpoints.

**Limit.** A difference that is older than 1,024 changes of its mailbox, or that a merge has put into a layer with more, still costs a list of that mailbox, within repair's share.
The lists of missed IDs start 400 ms after a peer falls silent, so the mailboxes that were written in that time take this path after every outage.

The bug's entry has the numbers.
