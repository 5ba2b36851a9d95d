# 24.200 A copy's repeated send erases a newer version

**Found by** a model that tested deletion together with restores.

**Symptom.** A restored backup repeats a keyed send, and names the note's current ID in `replaces`. Every member marks the blob as a `Duplicate`, which apps ignore, and erases
the current version. A new device gets no note.

**Cause.** On the original, a repeated key sends nothing and so replaces nothing. A copy signs a new record, and queued its replacement like any other.

| Option | Result |
|---|---|
| Derive the salt from `replaces` too. | Not built. The retry becomes a new blob, so a deleted version returns and replaces the newest. |
| Recipients ignore such a deletion. | Not built. They disagree about which record is the first, and a holder sends the deletion in place of the erased blob. |
| Check at the call. | Not built. A copy often retries before it has its original's records. |
| Check when the deletion is signed. | Chosen. |

**Fix.** In a directory with copies, a keyed replacement waits until the device is drained, knows the heads and awaits no blob. It is discarded if another record has the blob's hash, or a
deletion lists one with it. If the directory's streams have a loss report, members may have pruned the first blob, so only a retained blob replaces. Discarding is safe: the app names
the kept IDs again in its next snapshot.

**No algorithm.** A clone may sign the first blob, upload it to one member, and stop before it is `sent`. A copy that no status or acknowledgment has told of that record cannot
distinguish this from a fresh key. It replaces what its app has named. The `Duplicate` entry still has the bytes.

**Superseded.** This fix caused bugs 46.2 to 46.6, and the first option has replaced it. See [30.2](bug-30.2-replacement-is-a-duplicate.md).
