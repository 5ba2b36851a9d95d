# A linear roster log instead of a set of entries

## Problem

Version 1 kept the roster as a grow-only set of signed entries. Devices cannot tell from an unordered set whether a write came
before a removal, so each fix added a special case: cutoffs, `Keep` entries, three rules for cycles, home mailboxes, key leases, a poll
at each start. Twenty sequences of ordinary commands still lost sent blobs and reported `synced`. With its exemptions switched off,
the oracle failed 158 of 1,000 lifecycle seeds (`honest-oracle.md`).

## Options

| Option | Why not |
|---|---|
| More rules on the set | The two runs in which a removed device writes before and after its removal leave the same cells. No rule separates them. |
| Read the roster slot after each append, without seals | Every send would touch one ID per group, and a removed device could write to a sleeper for 18 months. |
| The control plane's Raft orders roster changes | It would record the order of all groups' changes. |
| One marker cell per process instead of tokens | Misses a snapshot of a running device, which acks on under the same marker. |
| Write-once slots, sealed mailboxes per epoch, and reader tokens | Chosen. `slots-seals-tokens.md` has the relay's side. |

The price: a thief who removes the others first now keeps the group.

## Decisions within the design

These are arguments, checked by the simulator and the black-box check. Only those with a number were measured.

- **A link code is reserved before its entry.** Reading the welcome slot alone lets two groups add one device concurrently, and the loser
  keeps a member that never answers. The reservation costs a third slot of 16 KiB per addition.
- **An entry has no encrypted roster.** It makes one change, so a removed device could compute the next roster anyway, and everyone
  in it already has a welcome.
- **The reader signs with a blinded key.** Revealing the blinded private key to the node would save the signature check, but a member
  and a node together would then have the owner's signing key: cards of version 1 have no other key to blind.
- **One subscription, to one mailbox at a time.** Parallel drains of old epochs would need a second drain of the current one, because
  a release in an old mailbox is announced in a newer one. A sleeper pays two round trips per epoch, and uploads after them.
- **Pruned history is a loss report.** Version 1 sent a new device the header of every pruned record: 30,690 cells for 150,000 blobs.
  Now nothing is sent, and the headers in messages are gone. The new device waits for every member's answer first.
- **Records after a loss start a branch without a parent.** Extending the old branch would make an acknowledgment of the new head cover
  records that may be on another fork, and a holder would prune them. The price is one more head per loss, which peers acknowledge by name.
- **An answer says which record the holder lacks, not that it has sent everything.** It can then overtake the holder's data.
- **No second drain of old mailboxes before a loss report.** A final drain has every confirmed cell. Each copy that joins is asked for the
  lost records instead, because restoring an old backup is what a user tries next.
- **A copy keeps the sequence numbers that it had signed.** Signing its queued blobs again under the new ID would deliver those twice that
  the original has sent.
- **A refused status is repeated as a reserved write, and releases follow its confirmation.** An update that appends a status and releases
  cells can reach one replica, whose tombstones then spread without the status.
- **Small messages have priority by their cell IDs.** A second mailbox for large blobs would double subscriptions, tokens and quota. A
  prefix in the cell ID would show sizes on disk. The class is a hash with the write key, which no node stores, and costs the sender two tries per cell.

## A snapshot of a device that only sends

Tokens ride on acks, and one precedes a process's first blob. A snapshot of a running device whose original then sent blobs to sleeping
peers had every token, kept its ID, and gave a new member heads without those blobs: 11 of 8,000 seeds, and the black-box check.

| Option | Why not |
|---|---|
| A confirmed token for each batch of blobs | One more replicated write per send: about 40% more requests in the reference mix (counted, not run). |
| A stored flag "has sent", and a wait for a second member's heads after a restart | A phone restarts all the time, and a pair has no second member. |
| The copy probes the cell IDs that its next blob would have had | The IDs depend on the blob. Predictable ones vanish with their tombstones. |
| A token that rides on the upload to one peer, read once per process | Chosen. 32 bytes and a record write on one append per send, and one read per start and per epoch. |

The read stores nothing. A copy that wrote a marker before it knew would make its original a copy too.

With markers, the token before a process's first blob only made a running clone notice sooner. It is gone, which saves a replicated
write and a round trip per process; a requested sync reads the markers again instead. 8,000 lifecycle seeds passed without it. On the
reference mix a confirmed send then costs 3.56 write requests against 3.40 at e374a68. The difference is a read of the markers per
process and a token per epoch; appends are one per copy in both, and control cells 0.07 per send.

## A relay that has lost everything

A dormant device found its mailbox empty and unsealed, and reported `synced` until a member's probe, up to `release_after`/4 later.

| Option | Why not |
|---|---|
| Read a slot of its own on each connection | One more request for every connection, and it misses the loss of a single shard. |
| Expect any token that a subscription has reported | One on a minority may vanish, and a false alarm waits for every dormant member. |
| Wait for one member's heads, as a copy does | That member's mailbox is gone too. |
| Expect a confirmed token, and without it wait for every member | Chosen. One write per member and epoch. |

A device that has not been `synced` in its epoch has no token, and still depends on the probes. The first sweep failed 2 of 600 seeds
because the model relay applied tokens after a wipe that it had queued before; 4,000 seeds pass since a wipe empties that queue.

## Bounds

| Fault | Reproduced as | Fix |
|---|---|---|
| A member invents authors, and the others' full statuses exceed 4,096 cells for good. | With 20,000 cards a new device dropped every status. | Lists are truncated, with a share for each listed author first. Limits on input would differ between devices, which would then repair for ever. |
| A release derived the keys of all undrained epochs at once. | 30,000 keys for 1,000 cells and 30 epochs | About 4,096 at a time. |
| Each arrival read all orphans again. | 137,542 entries for 600 records | The ends of their runs are kept in memory. |
| A device that waited to be added polled its welcome. | 287 reads in ten minutes | It subscribes to a mailbox that the adder seals. |

## What failed

| First version | Found by | Fix |
|---|---|---|
| A reserved write could exceed the current limit by 256 cells. A mailbox far above a full relay's limit refused the status, so nothing was released. | Scenario | Its limit is twice the quota, at every level. |
| A process that reloaded another's heads reported `synced` over the gaps. | 1.3% of seeds | Gaps at a reload count as reported. |
| A loss report began after the highest stored record, although the lost branch had forked earlier. | Seeds | A holder of the headers names the common record. Otherwise a report for a sender with copies starts at 1. |
| A copy counted its original's `Leave` as its own. | Seeds | The copy rejects it. |
| A removed device did not seal, and the others waited for it if its remover had died after the claim. | Seeds | It seals too. |
| An ack could replace a token that was newer than its own. | Review against the model | Only a later commit's token replaces it. |
| An acknowledgment counted as a second holder although that member had pruned the blob before the owner joined. | 1 in 2,500 seeds | Acknowledgments name the pruned prefix, and count only from an epoch that has the owner. |
| A copy pruned an acknowledged blob that was not `sent`, and then had to upload it for a new member. | 1 in 2,000 seeds | Own blobs stay until they are `sent`. |
| A copy left out of its heads the blobs that it took for queued, which its original had sent. | Seeds | A peer that needs the heads gets the true ones. |
| A restored backup carried out a removal that its original had rejected. | 2 of 6,000 seeds | A copy rejects inherited changes. |
| A new member did not know that a former author had had a copy, and reported too narrow a loss. | 1 of 6,000 seeds | The heads name those authors. |
| A copy released its inherited blobs as a custodian, past those that it had yet to upload, and a sleeper's full mailbox then kept them queued. | Black-box check, 6 of 16 | Each identity's stream is released like the current one. |
| A holder polled a member that waited behind a gap after each of its answers. | Black-box check | At most one poll per `R`/4. |
| A group in which no member had heads reported `synced` over known gaps. | 1 of 2,000 seeds | They are reported at once. |

## Size

The crate was expected to shrink, and has grown. Lines in `src/`:

| | Version 1 | Now |
|---|---|---|
| Protocol | 12,400 | 14,400 |
| Import of version 1, with its roster rules | 0 | 2,400 |
| Unit tests and simulation hooks | 2,400 | 2,600 |

The cutoffs, home mailboxes and leases left the protocol, but the import must keep the old roster rules to judge an old mailbox. The
protocol gained what version 1 did not have: slots and seals, tokens and markers, several identities per storage, stored changes with
results, loss reports and recovery, the replay of the log after a relay loss, and reassembly in bounded memory. Explicit inputs for
each component also take more lines than one shared `Device` did.

## Cost on the device

Alternating runs of `cargo bench -p sorrel --bench device` against e374a68 on a quiet machine, medians of three, in a group of 3:

| ms | e374a68 | Now | Why |
|---|---|---|---|
| First send of a process | 4 | 11 | A token is confirmed first. |
| Drain of one blob, with opening | 17 | 30 | Not examined. |
| Join with one blob | 48 | 110 | Three slots and the seals, and the new device polls for its welcome. |
| Send, drain, join of 10,000 blobs | 530, 300, 660 | 510, 300, 690 | |
| Send, drain, join of 16 MiB | 460, 420, 890 | 480, 390, 700 | |

A repair asked an offline holder first in 5 of 9 runs, which adds 300 ms: one drain makes all peers equally recent. The
author, which has released the records, now wins that tie.
