# Deleting and replacing blobs

**Problem.** A device that was added after a message was deleted still received it. A new device downloaded all 5,000 versions of a note (2.26 MB), or got an empty note if the
members had pruned. In a pair with a dormant device, edits of one note filled the mailbox.

**Decision.** A deletion is a signed record that lists blobs. [The protocol](../../docs/protocol/deletion.md) has the rules.

| Rejected | Why |
|---|---|
| Sign before the replacement is `sent` | A member erases the old version and passes the deletion on, and the only new version dies with its author. |
| List ranges of numbers | A restored author's new blob 2 is erased for the old one. |
| Send each erased record's signed header in repair | About 130 bytes per record with its list entry, against 60, and the outbox needs a second kind of copy with its own release keys. |
| Build a stub for every listed record at once | A stub in pruned history splits one loss report into many, each with a branch and a round of answers. It also displaces an original that is on its way with a custody share. |
| Send pruned deletions as ordinary records | The same splitting. So they are attached, and stay out of their stream. |
| A table row for each erased record | The record's `origin` names its deletion instead. Only a listed record that has not arrived has a row. |

**A wrong guess.** The end of a reported loss first got its stub only if its ancestors were listed or stored, to avoid a second wait. Its holder then never answered that it lacks the record,
and the device asked again at every drain (`deletion` seed 72). Every listed end of a gap now gets its stub.

**A second one.** A holder attached only the pruned deletions within a requested range. A backup that had signed another record with a deletion's number asked only for later ones,
and kept the deleted blob (`deletion` seed 103842). A holder that lacks a range now attaches its author's earlier deletions too.

**Results,** in the simulator. A new device gets a note of 5,000 replaced edits in 0.36 MB, from the author or from another holder. A pair with a dormant device and a quota of 2,000 cells
replaces 10 kB 1,000 times without a refusal, and leaves under 100 cells.

**Space.** [Packing](packed-residue.md) has since reduced an erased record from 650 bytes to about 200.
