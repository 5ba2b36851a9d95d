# 58.2 A backup's new edit is a duplicate of a deleted blob, and erases the note

**Found by** a model that tried to break the fix of [51.6](bug-51.6-replacement-doubles-across-upgrade.md), which had caused it. No release has it.

**Symptom.** The original sends a key and bytes without `replaces`, and deletes that blob. Its backup from 0.4.0 sends them as the new version of a note. Every app ignores that one, and the old version is erased.

**Cause.** The backup's alias omitted `replaces`, so it matched each blob with that key and those bytes whose salt omits them. The wrong guess was that this is harmless unless the replaced blobs follow the first one.

**Fix.** The alias is undone, which reopens 51.6.

**Test.** `test_backup_of_release_0_4_0_repeats_a_deleted_blob_with_other_replaces`.
