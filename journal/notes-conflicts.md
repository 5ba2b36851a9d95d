# Conflicts in the notes example

Sorrel orders blobs per sender only, so two devices can receive the same edits in different orders.
The example must still converge, lose no edit, and survive a crash at any point. The options below
were compared on paper; only the last was built.

| Option | Problem |
|---|---|
| The latest modification time wins | It loses concurrent edits, and trusts clocks. |
| One version per file with a merged version vector | It diverges. With A and B concurrent and A2 replacing A, a device that sees A, B, A2 compares A2 with the winner of A and B, which may be A. One that sees A, A2, B compares A2 with B. |
| A set of versions with version vectors | It converges, but a device restored from a backup reuses counters, and its new edit is dropped as old. |
| A hash graph: each change names its parents | The heads are a function of the set of changes. It needs no device ID, counter or clock, and equal changes are one. |

The graph's weakness is a gap: with a grandparent and a grandchild but not the change between them,
both are heads. So files are updated only after `sync_once` returns `Synced`.

A conflict copy is itself a change with no parents, at a path derived from the losing version's hash.
Every device that sees the conflict derives the same change, so a copy that the user has deleted does
not return when a late device resolves the same conflict.

`cap-std` confines paths to the directory, but follows a symbolic link that stays inside it, such as
one to `.git`. So every ancestor of a path is checked too.
