# 30.1 An export erases notes that the archive had

**Found by** three models that tested archives independently, and a fourth that analyzed their causes.

**Symptom.** An export is interrupted, or its device waits for an evicted snapshot. The restore then has no version of a note, although it had one before that export.

**Cause.** The restore applied a replacement as a member does. A member may, because the new blob is `sent`, which says nothing about an archive.

**Fix.** The [restore rule](../decisions/archived-replacements.md) withholds replacements until the last segment, and drops one that would erase a blob whose new version may be missing. It also holds for archives of 0.4.0.

**Cost.** A restore keeps about 60 bytes per replaced blob in memory. An archive with a gap can restore an old version, also of a note that was deleted later.

**Test.** `test_archived_replacements.py`, `restores_the_replacements_of_release_0_4_0_only_with_their_new_blobs`, and the simulator's rules "no version in … archive".
