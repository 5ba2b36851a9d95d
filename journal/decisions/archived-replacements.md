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
| **Name each new blob that the deletion does not list too.** | Built. 256 edits of one note add one name. |

An unsafe replacement is still stored if it erases nothing. It then indexes its hashes, so it would make an archived repetition of a listed blob a `Duplicate`, which apps ignore. Such a repetition now counts as erased by it.

## Replacements without names

The rule with the exporters' pruned numbers remained for 0.4.0's deletions, with both errors. It is replaced, and segments no longer have those numbers.

**Two executions.** A laptop sends version 1. In the first, the phone sends version 2 without `is_retained`, the laptop prunes it and exports, and the phone sends a retained blob and then signs the deletion. In the second, the pruned blob is a message, and the retained one is version 2. Both archives have version 1, a pruned gap, one retained blob and the same list. Only the phone's queue knew the difference, until it signed. A restore has nobody to wait for, and a refusal restores nothing.

So the restore keeps version 1 in both, with a `Lost` entry for the deletion. Three facts bound that cost:

- Only a gap on the deletion's own path counts, which the hashes show.
- The new blob follows the old one. So a device that replaces its own blobs is not affected by earlier gaps.
- 0.4.0 signs deletions in the order of their calls. So the new blob follows each own record that an earlier deletion lists, and usually only the first batch after a gap is dropped.

**Wrong guess.** That the new blob follows the previous deletion. A due batch is signed once its blobs are `sent`, and later calls can be queued by then.

**Rejected.** Trusting a pruned gap if the old blob is retained and a retained one follows the gap. It is right for apps that follow the guide, but the first execution then still loses the note.

**Cost.** The fixture of 0.4.0, in which two devices replace each other's versions after a prune, restores three versions instead of the last. One lookup for each ancestor of a replacement, if the archive has one without names.
