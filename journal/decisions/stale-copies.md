# Blobs from a backup or a clone

**Problem.** A copy of a device can hold a link key that its peer has erased, or the address of a mailbox that its peer
has left. The relay confirms its cells, so the blob is `sent`, but nobody can read it. It arrived only by repair, and was
lost if the copy never ran again. The simulator showed both forms at about 1 in 5,000 schedules. The first response was to
give clones a fault-free hour in the schedules and to exempt them from the `synced` check. Both are undone.

The options are arguments on paper; only the chosen ones were built.

## Mailboxes

| Option | Verdict |
|---|---|
| A copy writes to the home mailbox | It must know that it is a copy, and a removed device may have filled that mailbox. |
| A copy's records wait for a status in the home mailbox | The same. |
| The owner closes a mailbox at the relay | A permanent record per mailbox on every replica. |
| **The owner keeps reading its old mailboxes, with limited credit** | Chosen. It needs no detection. It costs one subscription per removal, at most 29. |

## Keys

A cell from a stale copy looks the same as a recorded one, so a peer that can read the first has no forward secrecy
for the second. Either the copy finds out that it is stale, or the peer keeps the key.

| Option | Verdict |
|---|---|
| Never erase | No forward secrecy. |
| Distrust a key after a long time without a drain (the previous rule) | A clone drains regularly and still misses every status. |
| A witness cell that stays in the device's own mailbox and names its newest state | Needs no clock. But every mailbox keeps a cell forever, every connection reads it from the cold tier, and a send must wait for that read. |
| A puncturable key, punctured per sending process | About 2 KB of key material per process start and link, forever. |
| **A lease per link** | Chosen. A sender that uses a key keeps it alive at the recipient, and one that does not stops trusting it first. |

The lease costs forward secrecy twice: an old key lives 35 days instead of 7, and the first blobs after 21 silent days on a
link go under the identity secret. It gains some too, because 3.5 days offline no longer do that.

It depends on clocks only weakly. The recipient tolerates two forward jumps, and the sender ends its leases at any
backward jump that it sees. What remains is a copy that the client does not notice, whose clock is behind by about its age, and
that never runs again after sending. The witness would cover that case. It would not cover its mirror image, a restored
*recipient* that lacks the key while the author is gone, so the limit of two losses stays either way.

## Result

With the hour and the exemption removed, no schedule of the simulator's sweeps fails this way.

## Finding the group

A backup of a group of one, from before joining, or whose peers were all removed since has nobody to poll.

| Option | Verdict |
|---|---|
| Members poll on a timer | An idle group is no longer silent. |
| Members read a mailbox to which a peer's backup can write | One more subscription per peer and connection. |
| The device keeps its roster on the relay | Group mates would keep equal cell counts forever, which pairs their mailboxes. |
| One cell with up to 12 contacts, in a mailbox that follows from the device's seed | Built in ad2ec1c and reverted. Seeds 230,000 to 232,999 passed on a near-final draft, with members writing to such a backup only after a relay wipe. Idle groups of 2 and 15 kept one cell per device, which would be about 26 GB for 8 million devices on three replicas, and is never freed for a destroyed one. Each start costs a subscription, and each addition a round trip. |
| **Wait until a member writes** | Chosen. Both sides then get each other's blobs, after minutes, or after at least a quarter of `release_after` if the device has moved since the backup. |

That choice assumed that waiting only delays. It also lost the blobs that a restored group of one sent and pruned first, so a group of one now
keeps its own blobs. The price is that it cannot erase them until it has a second member. In a group that never writes again, the wait has no end.
