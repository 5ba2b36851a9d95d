# When a restore applies a replacement

**Problem.** [Bug 30.1](../bugs/bug-30.1-export-erases-archived-notes.md). A deletion does not name the blob that replaces its list, and its signed encoding is fixed. All that is known is that the new blob is among its ancestors.

| Option | Result |
|---|---|
| A guard in the export | Rejected on paper. It covers neither missing segments, other exporters nor existing archives. |
| Erase once the stream has reached the deletion. | Rejected on paper. The new blob may itself be erased, by a deletion whose own new blob is missing. |
| Erase only without any gap before it. | Rejected on paper. An archive that began after a prune would restore every old version. |
| Ignore the gaps that any export has passed. | The prototype, and the rule for segments of 0.4.0. It still erases if the new blob was deferred or lost on a later exporter (`notes` seed 831). |
| **Ignore a gap only if each exporter of the old blob knew it to be pruned or lost.** | Built. A segment has those numbers in an optional field. |

The new blob was sent after the old one, so it is not in history that was pruned while the old one still had its bytes, unless the app has pruned a snapshot before exporting it ([51.5](../bugs/bug-51.5-pruned-snapshot-before-archive.md)).

**Wrong guess.** That one such exporter suffices. A restore itself creates a device that has the old blob and has lost the new one ([51.1](../bugs/bug-51.1-restored-group-erases-restored-notes.md)).

Failing seeds of `notes`, with the rules "no version in … archive":

| | Whole | Interrupted | Segment missing |
|---|---|---|---|
| Before, of 1,000 | 27 | 32 | 21 |
| With the restore rule alone, of 600 | 14 | 2 | 0 |
| With the fix of 30.2 too, of 2,000 | 0 | 0 | 0 |

**Cost.** After a real loss, the versions from before it stay beside the new ones, and the dropped deletion's number is `Lost`. The rule compares numbers, so a gap on another branch of a fork has the same effect.

**A side effect.** The restore now decides at its end, so an export needs no deletion beside each erased record. It has each deletion once, where it had one per segment that touched its list.

## Naming the new blobs

That rule guesses, and erred on both sides: [51.5](../bugs/bug-51.5-pruned-snapshot-before-archive.md) and [40.4](../bugs/bug-40.4-fork-restores-replaced-version.md).

**Wrong guess.** That the fixed encoding has no room. 0.4.0 takes a list with trailing bytes for empty, but it ignores a run without entries, and such a run has a record ID.

| Option | Result |
|---|---|
| Retain each new blob until its deletion is signed. | Rejected on paper. A recipient does not know that a blob replaces others. |
| Name only the first new blob, and require all records from there on. | Rejected on paper. It has a constant size, but unrelated pruned messages would restore old versions. |
| Name the new blob beside each old one. | Rejected on paper. It splits the runs, which nearly triples a list, and a restore can only drop a whole deletion. |
| **Name each new blob that the deletion does not list too.** | Built. 256 edits of one note add one name. The rule above remains for deletions without names. |

An unsafe replacement is still stored if it erases nothing. It then indexes its hashes, so it would make an archived repetition of a listed blob a `Duplicate`, which apps ignore. Such a repetition now counts as erased by it.
