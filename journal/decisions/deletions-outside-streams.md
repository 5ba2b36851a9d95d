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

## Wrong guess

**A status that follows confirmed cells arrives after them.** It can overtake them, so one that vouches for attachments counts only after a further drain.
