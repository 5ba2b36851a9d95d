# 58.1 A removed author's last deletion takes effect on one member only

**Found by** `notes` seed 58001140, by the rule "unerased blob".

**Symptom.** A device uploads a deletion to one member as an attachment, and is destroyed and removed. That member erases the blobs, and the others keep them for good.

**Cause.** The deletion was outside its stream, so no status named it. The fix of [40.5](bug-40.5-attached-deletion-has-no-entry.md) told only the app.

**Fix.** A drained device with the heads counts such a deletion as missing once its author is no member. It then enters its stream, and a full status names it.

**Cost.** One scan for each former member at each drain, in a group with deletions. If an earlier record of that author has reached nobody, that is a gap like any other: the device waits for every member's answer, and reports it as lost.

**Open** again for an author of 0.4.0, if its remover has neither that deletion nor its number. The fix of [30.3](bug-30.3-removed-device-erases-notes.md) voids it on the other members, which keep the blobs and report it as `Lost`. It was never `sent`. They see the same if a thief has written it after the removal, since 0.4.0 leaves no marker and nobody else has a copy. Keeping the blobs is the safer error.

**Test.** `attached_deletion_of_a_removed_author_reaches_every_member`. `attached_deletion_without_a_marker_reaches_every_member` is an expected failure.
