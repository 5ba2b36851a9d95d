# Restored devices, pruning and removal

These three meet in one question: given a position in a stream, is it one that this device has, one that
it lacks, or one that is void? The entries are arguments on paper, checked afterwards by the simulator.

## Restores

A device restored from a backup writes a second record 91. With numbers alone, peers drop it as a duplicate
and their "100" marks it delivered.

| Option | Why not |
|---|---|
| A new stream per incarnation | The device cannot know that it was restored before it writes. A file's inode does not change with a disk snapshot. |
| A new stream per process start | Sound, but every acknowledgment vector grows with each start. |
| Positions are (number, hash), and a fork is a branch | Chosen. |

A restored device also lacks blobs that it had acked, and nothing in its mailbox says so. A marker cell in
its own mailbox would detect a rollback without any peer, but misses a backup taken while the device runs,
and leaves a cell per device on the relay forever. So it polls its peers at each start, under a rate limit.

## Pruning

The first plan deleted pruned records and gave a new device a *floor* per stream. A position below a floor
cannot be resolved, so a fork below it is either dropped or delivered twice. Keeping each record's header
removes floors from the protocol: a pruned record is repaired like any other, without its blob. It costs
about 300 bytes per blob forever, or 22 MB a year at 200 blobs a day.

## Removal

- A cutoff by sequence number lets a removed device sign another record with a lower number. The cutoff
  names hashes, and a record of a removed author applies only when the chain from a named head reaches it.
- The remover names the ends of its runs of orphans too. Otherwise a remover whose own copies had been
  released would void later blobs that were already reported `sent`.
- "The highest of several removes wins" became a separate `Keep` entry. As a second `Remove`, it would let
  the removed device remove its author under the mutual rule.
- Retiring an old mailbox for good cuts off a device that is restored from before the move: it writes where
  nobody reads, and reads where nobody writes. Hence read keys that derive from a generation number, and a
  home mailbox that is always read with limited credit.
- Announcing every move to a sleeper would make each member read one old mailbox per removal. A move is
  announced only after the previous one is acknowledged, which bounds it at two per peer.
- The poll at each start also went to the peer's home mailbox if it stayed unread, and nothing replaced it there: 2 cells per
  start for every sleeper, after any removal. Old mailboxes are read now, so only the one copy after a long silence remains.

## Sent blobs that a removal voids

The threat model has the argument that a blob without a witness cannot be kept. These attempts to find a witness are on paper,
except the last.

| Option | Result |
|---|---|
| The remover extends its cutoff once the sleepers have answered | Whatever a thief writes until a sleeper wakes gets in. |
| The blob names the roster that its author had | A thief signs the old roster. |
| A remover that sees that it was removed first leaves the cutoff open | It may be the owner, and the first remover the thief. |
| `sent` waits for a drain that starts after the confirmation, so that the author knows every earlier addition | A second round trip for every send, and no help for a mutual removal. |
| **A member that holds the blob behind a gap writes a `Keep`** | Chosen. Only applied records had counted, so a woken sleeper with evicted predecessors was no witness. |

## Cycles in the roster

Fresh simulator seeds kept failing at about 1 in 2,000, each with another cycle of concurrent entries. A model of the
roster alone (`roster/churn_tests.rs`) runs about a hundred times faster, and asks one question: after any churn, can each
member remove each other member? In 50,000 histories, 6,414 such removals were void, because they were decided together with an
old cycle that they merely depended on.

| Option | Result |
|---|---|
| Void `Keep` entries before removals | On paper it fixes the seed, but not a cycle made of removals. |
| **Decide the oldest cycle first, by the roster length that each cutoff records** | Chosen. No void removal in 10,000 histories. |
| Also freeze each decision against later entries | Not built. It needs one evaluation per cutoff, and lets a backdated entry win a ring. |

In 140 removals of those 10,000 histories, the new entry also resolved an old cycle in another way, so that a concurrent removal
or addition took effect late. All members agree on the result. A quarter of that model's operations are removals.

Other defects from the same sweeps:

- A void removal that closed a ring was dropped as untrusted, so its author and the members disagreed forever.
- A member's removal of the device whose `Keep` had admitted it was void, and nothing repeated it.
- A new device that removed its adder before it had any history voided that device's blobs in the mailboxes of sleepers. This is
  the usual way to replace a phone. A cutoff now also names the heads that the remover has only heard of.
- With a mutual removal, the remover's unsent tail of the other's stream went with it, and a member could not follow the chain
  down to a `sent` record in its own mailbox. A cutoff now names the last 16 positions too. Accepting by number was rejected: the
  removed device could sign another record with that number.
- Found by the independent promise check: a device alone in its group added a second, sent more, and was lost. The new device had
  the later blobs and not their predecessors. History without a second holder is now uploaded like any
  copy. It costs a cell per small blob, and counts against the quota. [lost-history.md](lost-history.md) covers the loss of several holders.
- Also found by that check: after a refusal, the copies for a new device were retried before its introduction. They were `sent`
  and undecryptable when the adder was lost. Records now wait for the introduction.
- Found by reading the model's output: a removed founder could add an accomplice that removes the founder while omitting the
  remover's addition. Both removals were then void, and the founder stayed. New devices' entries now count only after known
  devices' entries have admitted them.
