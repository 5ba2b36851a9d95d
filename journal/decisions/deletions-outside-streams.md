# Deletions outside their streams

## Problem

Gaps and acknowledgments cover only records in their streams. A deletion is also needed where its stream is pruned ([30.13](../bugs/bug-30.13-backup-keeps-deleted-blobs.md)),
before its stream arrives ([30.16](../bugs/bug-30.16-new-device-gets-deleted-blob.md)), or instead of another author's copy ([30.12](../bugs/bug-30.12-synced-without-a-sent-blob.md)).

## Options

All were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| Each status has digests of the deletions, and a device fetches what differs. | It is a second repair protocol, and every status grows. |
| The outbox uploads another device's deletion as the copy of the erased record. | The full mailbox that has refused the deletion refuses it again, so `sent` would wait for a dormant member. |
| A member serves history only if it has no gap. | A backup does not know that it lacks a deletion. |
| A new device hides its inbox for some seconds. | It proves nothing on a slow link. |
| **Attach deletions to answers by number, and let the adder push its own.** | Chosen. The adder is online during `add`, so the new device waits for no dormant member. |

## A silent adder

An interrupted `add` leaves the adder dormant after all ([54.1](../bugs/bug-54.1-new-device-waits-for-its-adder.md)). The new device must then learn from elsewhere which deletions to await. Only the last option was built.

| Option | Why not |
|---|---|
| The entry or the welcome has the digests. | A member of 0.4.0 repeats both, and takes an entry with other bytes for a fork. |
| Any member without a gap ends the wait. | It lacks the adder's deletions that were not `sent`, which the push covers. |
| **The reservation of the link code has them.** | Chosen. It precedes the entry, only the adder writes it, and 0.4.0 ignores its padding. They are encrypted with the change's ID, which the link code does not reveal, and which tells a rejected addition's reservation apart. |

The device reads it only after 2 s of silence, because answers would otherwise repeat each ordinary push.

## Wrong guesses

**Repair can run unchanged while the inbox is hidden.** It deferred history, and so acknowledged gaps of which the app had no entry ([57.1](../bugs/bug-57.1-hidden-deferral-is-acknowledged.md)).

**A status that follows confirmed cells arrives after them.** It can overtake them, so one that vouches for attachments counts only after a further drain.
