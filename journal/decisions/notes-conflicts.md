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

## Restores

Trying the app by hand found that it lost notes silently. With an emptied notes directory, or a whole device
restored from a backup, it exited with 0 and lacked everything that this device had written since: the inbox
holds only other devices' blobs. The holes also made old versions look like conflicts, and it sent their copies
to the group. The options were compared on paper.

| Option | Problem |
|---|---|
| Keep the change graph in the device's directory | It moves the hole to a restored device, whose own later changes are still missing. |
| Put returned own blobs in the inbox | An emptied notes directory is not covered, and every app would see its own blobs only sometimes. |
| Read own blobs after a sequence number | A restored device that has sent again gets the lost branch later, below that number. |
| Read all own blobs whenever their count differs from the app's | Chosen. It costs one pass per restore. |

The same trial found two more. A new directory whose file equalled the first version of a deleted note lost
that file, because equal changes are one; such a file now names the deletions as its parents. And a change left
the app's queue when it entered the outbox, so a second run exited with 0 while the relay still refused it.

## The file system

Tests with unmounted subdirectories, exFAT and slow editors destroyed notes while every run exited with 0:
19 of 20 notes were deleted on the peer, a returning file overwrote a newer edit, a rename of `todo.md` to
`Todo.md` lost the note on both devices, and 10 of 40 syncs sent a partial file. The app trusted each
observation of the file system. No heuristic can tell an accident from an intention, so the first rule is that
nothing is unlinked or overwritten, and the heuristics only reduce how often the user needs the trash.

| Question | Rejected | Chosen |
|---|---|---|
| Where old versions stay | In the database or the device's history: recovery would need a command, and a save that races with a replacement is in neither. | Plain files. `RENAME_EXCHANGE` swaps the note with a staging file, so even a racing save reaches the trash. Where the flag is missing, the file is copied just before the rename. |
| What is a mass deletion | A changed `st_dev`: it differs between boots, and misses an emptied directory. | Counts, without renames. Emptied files count too. |
| What is an old file | Content alone: unticking a checkbox would make a conflict copy, and edits that were never synced are unknown. Time alone: `cp` sets a new one. | An earlier modification time. Until 0.3.0 also earlier content over a received version; see below. |
| Case and Unicode form | Probing the file system and refusing it: that excludes macOS. Folding names: the rules differ by file system. | A note exists only if the directory listing has its exact name. |
| Partial files | Leases and `/proc`: Linux only. The file's age: it compares two clocks on a network file system. | Equal metadata and content before and after a delay, which only a run with changes pays. |
| A new group | Storing a group ID: the API has none, and a restored device loses changes too. | Under another device ID, queue every head and drop those that the inbox has. |

While changes are missing, notes with one head are now updated; before, one missing blob blocked all files.

## Serial edits and renames

"Earlier content over a received version" was meant to catch `cp backup/todo.md .`. It also caught one device unticking
a checkbox that another had ticked: 5 conflict copies in 6 serial edits. The two executions leave the same bytes and a
new modification time, so no rule separates them. The undo is far more frequent, and after the copy every device has the newer version
in its trash, so both are now edits.

A rename to a name that is not synced, such as `.NET notes.md`, deleted the note on the peers, and the run exited with 0.
The options were compared on paper.

| Option | Result |
|---|---|
| Sync every name | Peers could write `.git/hooks`, and every editor's swap file would travel. |
| Hold all deletions while an excluded file has changed | `.DS_Store` and `.git` change all the time. |
| Follow the inode | ext4 gives a deleted note's inode to the next swap file, and an atomic save changes it. |
| Look for the missing note's content among the excluded files | Chosen. It costs one more listing, only in a run with a deletion. It misses a rename with an edit, which looks like a deletion beside an unrelated hidden file; the peers' trash has that note. |

`*.part` and `#*#` are now excluded only around a name with an extension, and a backslash is allowed, so fewer real notes are excluded at all.
