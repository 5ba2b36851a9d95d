# An oracle without excuses

## Problem

The device simulator reported `failed=0` for 10,000 lifecycle seeds while families lost notes with ordinary
commands. Its oracle had 21 exemptions, and recorded an exempt blob as received, so a loss left no count. Two
schedule steps helped the device: a surviving clone was restarted, and every member sent a blob when a backup
was isolated. A round could lose only one disk or member, and never restored during roster churn.

## The old device under stricter checks

Commit e374a68, lifecycle seeds 170000 to 170999, which all pass as committed. I switched off the two schedule steps and
the exemptions that invariant 4 does not allow: `synced` on a copy, blobs of removed or void authors, mutual
removal, the repair timeout, blobs behind lost history, and releases with fewer than two holders.

| Result | Seeds |
|---|---|
| `synced` without a sent blob | 141 |
| A sent blob never arrives | 11 |
| A member never settles | 3 |
| Passes, but a sent blob is missing under a remaining exemption | 3 |
| Total | 158 of 1,000 |

That run used the old oracle with switches, since the new one needs the new device's interface. The new oracle's ability
to fail is shown by the defects below, by a relay that breaks its contract, and by false reports in unit tests.

## Options

| Option | Result |
|---|---|
| Keep the exemptions and count them | Rejected: the counts would document broken promises. |
| Accept any loss that the app is told of | Rejected: a device that reports everything lost would pass. |
| Accept a loss only with a report, no supplier and a permitted cause | Chosen. |
| Seeded defects inside the device | Removed: they sat in the release and prune decisions of the product. |

A member is a *supplier* if it holds the blob, and none of its installations that has been in the reporter's epoch lacks it.
So an undetected clone does not make a true answer false. A destroyed member is a supplier until it is removed, which
catches any timeout. I expected to need a further rule for blobs that return between an answer and the report; no seed
needed one.

## Wrong guesses in the oracle

| First version | Correction |
|---|---|
| `Sent` and `Delivered` come in outbox order | Only per sender ID: a copy has two. |
| Every sequence number of a loss report names a lost blob | Only the last, if the sender has copies: nothing shows where a lost branch began. Each blob still needs its own proof. |
| A holder is a device that has read the blob | For the cause of a loss, also the owner of a confirmed copy: a restore destroys the key of that copy. |
| A rejected change never applies | A backup can hold it as pending, and its app is told the outcome. |
| A relay wipe can be combined with removals | Nobody repeats seals for a removed device, so it is not told. The invariants exclude a wipe; `relay-wipe` only adds devices. |

The first schedules rarely lost every holder: 3 pairs of a device and a blob by forced removal in 3,000 seeds. An operation
that destroys, restores or removes all members but a dormant one raised that to 137 in 2,000.

## What it found in the new device

The first 1,500 `delivery` seeds passed. Each defect below is fixed, and the rates are per lifecycle seed.

| Defect | Rate |
|---|---|
| A second process reported `synced` after it had loaded another's heads, with the gaps open | 1 in 100 |
| A loss report began after the highest stored record, although the lost branch had forked earlier | 1 in 300 |
| A snapshot of a running device went undetected if the original then only sent, and gave a new member incomplete heads | 1 in 800 |
| A copy reported a departure as committed and stayed a member | 1 in 800 |
| The original never acknowledged the branch that its copy had signed | 1 in 1,000 |
| Holders of recovered blobs polled their peers for ever | 1 in 1,500 |
| A guarded removal stayed pending for ever | 1 in 2,000 |
| A loss report named blobs that the app had, from a stale acknowledgment | 1 in 2,000 |
| A release counted a holder that had pruned before the owner joined | 1 in 4,500 |
| An upload of a pruned record made every later commit fail | 1 in 6,000 |
| A copy hid queued blobs that another copy had sent | 1 in 10,000 |
| A second loss of unknown size was not reported | 1 in 18,000 |
| After a wipe, a new status hid the loss of the seals, and the group stayed split | 1 in 150 `relay-wipe` seeds |

## Result

Lifecycle seeds 1000000 to 1049999 passed on their first run, at commit e9f8c07: 408,730 epochs, 108,224 restores and clones,
and 5.6 million blobs in inboxes. 8,718 seeds had a loss report. 75 runs ended early,
because no running member had the right to remove a lost one. Seeds 1050000 to 1059999 passed at efd9f6b, and the next 10,000 at 6d7ec8f.

Two of 3,000 `relay-wipe` seeds still fail there. In 2100227 the wipe takes the statuses for a fully evicted device, whose mailbox
nobody probes. In 2101925 it takes a welcome, and the adder's own drain restores the seal whose absence would start the replay.
Two of the next 2,000 fail likewise: 2104032 as the first, and 2103759 as the second, for a member that is three epochs behind.

A seed takes about 0.14 CPU-seconds in a release build, of which two fifths are the public-key operations of sealed channels.
