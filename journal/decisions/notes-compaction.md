# How the notes app erases old versions

**Problem.** Each change listed its note's last 1,024 replaced versions, so 2,424 edits of a 10-byte note filled a mailbox of 64 MiB, and nothing was ever deleted.
Erasing a change also erases its parents' hashes. A device that holds version 1 and gets only version 300 would then see a conflict.

| Option | Why not, or its cost |
|---|---|
| Each change replaces its parents' blobs, and a `Deletion` marks them as replaced. | A directory from a backup, from an earlier release or from an earlier group has no blob ID for its version. It would send an old version as a conflict copy. |
| Version vectors | A restored notes directory uses a counter twice, and one of two different edits is then taken for replaced. |
| **A summary replaces the blobs of about 256 versions, and keeps their hashes.** | 64 bytes per edit for good, beside the deletion's 60 |

The first two were rejected on paper. A summary names only replaced changes, and a change never stops being replaced. So a repeated send, a `Duplicate` or two
concurrent summaries cannot erase a current version. Only the author of a note's current version sends it, since no other device knows that this version is `sent`.

A change still names versions beyond its parents, for a recipient whose copy of a peer's change was refused. Those that an earlier own change has named are
left out, because blobs arrive in their sender's order. The last 8 are repeated for a recipient whose history is deferred.

The app does not prune its inbox. That would save an entry per blob, but no call reads a peer's retained blob afterwards, so a lost notes directory could not be rebuilt.

**Not in the tree.** This design, with the app's archive, is in 828fdbcb. It changes the app's blobs and database, which 0.4.0 has released, and adds options, so it was taken out again.
The fix of [bug 31.8](../bugs/bug-31.8-note-edits-fill-mailbox.md) had only the rule for the named versions, which was reverted too: a backup can lack any of the earlier changes.
