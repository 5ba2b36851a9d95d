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
