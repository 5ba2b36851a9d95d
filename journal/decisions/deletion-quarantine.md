# The quarantine of deletions

## Problem

A removed device's unconfirmed upload can be delivered. That could only add a blob until there were deletions ([30.3](../bugs/bug-30.3-removed-device-erases-notes.md)).
The rule is now that a deletion erases only if its author was a member when the group got it, which means before the removal returned.

## Options

All were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| The `Remove` entry names the last record of the removed stream. | A member with 0.4.0 takes such an entry for invalid, and forks the log. It also voids a deletion that becomes `sent` between the remover's drain and the seals, which other members have applied. And it does not help a device that has not read the entry. |
| Store a void deletion in its stream, without effect. | Acknowledgments no longer show which deletions are valid. Transfers, statuses and archives all need a mark, which 0.4.0 ignores. |
| Read the next slot after each deletion. | All members read one slot just after their acks, which lets a node pair their mailboxes. |
| Discard each deletion of a former member, and fetch it again. | A laptop that wakes after a phone's replacement would wait for a peer, although it has everything. |
| **Keep it out of the history until it is checked.** | Chosen. No message changes, and whatever a device acknowledges or forwards is valid. |

## The checks

- **A token in the own mailbox** proves that the mailbox had no seal after the deletion's arrival. A removal returns only after all seals. The relay already confirms tokens by majority, and learns nothing new.
- **A sealed mailbox needs no token,** once the log is read to its end and names the sender as a member. Otherwise a waking device could apply nothing behind a deletion before it has drained every epoch.
- **A former member's deletion needs no wait either.** A removal returns only once each member's next mailbox has the remover's full status. Without such a status the deletion precedes that return, which also covers a `Leave`.
  With one, its heads say what is valid. The path from a head is followed by hashes, because a backup can sign a deletion with a lower number.

## What no rule can keep

After relay data loss, a device sees the same whether a dormant member has only slept, or has removed the deleter first. So deletions wait for the end of the recovery. A recovering device signs none, so that its later blobs still arrive.
If a user ends that wait by a forced removal or an abandonment of the remover, or the remover has returned to a backup, the removal is lost and the device deletes as a member. The oracle exempts a wipe after such a remover's request, and only on a device whose log lacks the removal.

## Deletion markers

A remover without the heads, or one that joined after the deletion's epoch, got no copy of a `sent` deletion, so its status proves nothing. Discarding such a deletion would undo it in every restore beside a dormant member.
The first answer was to apply it, and to let an unmodified author check a token before the upload ([49.1](../bugs/bug-49.1-headless-remover.md)). A recipient needs more: a fact that the relay had before the removal returned. Only the remover can observe that.

| Option | Why not |
|---|---|
| The recipient inspects the deletion's cells. | Repair copies an unconfirmed cell to a majority. |
| The remover probes for them after its seals. | A cell's ID derives from the record, which the remover lacks. |
| The author's token names the deletion, and its backup reads that. | A token has 16 bytes, and a new member cannot read the author's mailbox. |
| The markers are in a mailbox of the epoch. | A new remover lacks the keys of earlier epochs, and the device that has sealed those may be the stolen one. |
| The remover names the markers in its status. | Statuses are replaced and released, so each later one would have to repeat them until every member has answered. |
| Each deletion claims a slot, and the remover claims the next. | 16 KiB for good per batch. |
| The removal returns only once every replica has the seal. | The cut-off node still stores the deletion. Only its name changes, to one from before the removal. |
| **The author leaves a marker in a mailbox of its ID, and the remover copies the markers into a slot.** | Built. It needs no change of the relay or of a message. |

The author keeps the markers of its last `sent` deletion, of the later ones, and of earlier undelivered ones up to a total of 15. Those are at most 32 of the relay's 64. Earlier deletions are proven by the hashes from a marked one. Each names the previous deletion, because a blob between them may be damaged, or too large for a full device. It reads the set before each write, because repair can restore replaced markers, and a full set silently drops new ones.
A longer series has no markers for its middle, so a snapshot with 32 or more counts as absent. A thief gains nothing: he would have to write them while he may still delete.
The remover claims the slot after its statuses, so that its heads still validate unmarked deletions. A recipient reads the slot only for a deletion that no status decides, and after its drain. An empty slot then proves that the deletion has arrived before the removal returned.

**What stays undecided.** 0.4.0 leaves no marker. In one execution it has a deletion confirmed and is then removed by its backup. In the other it is removed first, and a cut-off node stores the same cells. The dormant member's mailbox, the log and the snapshot are equal, and the only other holder is the removed device, so no wait helps. The deletion is discarded, which erases nothing. The app gets `Lost` for its number if a later record is known.

## Members of 0.4.0

Such a member forwards whatever it has applied, so it is no witness, and a remover of 0.4.0 claims no snapshot.

| Option | Why not |
|---|---|
| The first member of 0.5.0 that learns of the removal claims the snapshot. | A late snapshot has the markers that a thief has written since, and would admit deletions that the members' heads void today. After a leave of 0.4.0 it is empty, and would void `sent` ones. |
| Without a snapshot, read the markers, and void the deletions of a removed device that has none. | Built in 9417a5aa, and undone. It [voids `sent` deletions](../bugs/bug-92.1-upgrade-discards-a-sent-deletion.md) that are in dormant mailboxes at the upgrade. |
| Distrust a sender that runs 0.4.0. | It is trusted again after its upgrade, and so is each new device that it has supplied. |
| **The snapshot has the target's last number, and voids later deletions from any sender.** | Built. A void deletion is never stored. Every member counts as lacking it, so its gap becomes `Lost`. |

The remover omits that number if it could be too low: without complete heads, after relay data loss, if a marker names a deletion that it lacks, or if another copy of the target may upload a queued deletion of that ID.

## Wrong guesses

- **Every remover has a copy of each `sent` deletion.** A restored backup has not ([49.1](../bugs/bug-49.1-headless-remover.md), [49.2](../bugs/bug-49.2-sent-deletion-discarded.md)).
- **A quarantined deletion is an ordinary gap.** In a recovery, its device then fetched it again every few minutes, and named its author as silent instead of the original that a restored device awaited (3 of 800 seeds).
  While the epoch is unproven, a device with such a deletion now repeats no request, and names only the members that the recovery awaits.
- **Each drain begins before the quarantine's step of a commit.** A roster change starts one after it, so a second process's deletion counted as in flight, and the device was `synced` without it (1 of 400 `deletion` seeds).
