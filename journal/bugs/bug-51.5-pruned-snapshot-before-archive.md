# 51.5 An export erases a version whose unretained successor was pruned before the archive began

**Found by** a model that tried to break the fix of 30.1.

**Symptom.** Version 2 replaces version 1 without `is_retained`, and is pruned. The first export has version 1, the next has its deletion, and the restore has no version.

**Cause.** The restore takes history that was pruned before the old blob's export to hide no new version. The guide's recipe retains each snapshot, so it is not affected.

**Fix.** A replacement [names its new blobs](../decisions/archived-replacements.md#naming-the-new-blobs), and the restore requires each. A deletion that 0.4.0 has signed or queued has no such fact. The restore [drops it](../decisions/archived-replacements.md#replacements-without-names) if any gap, pruned or not, may hide its new blob.

**Cost.** About 51 bytes in a deletion for each new blob that it does not list too. If one of them was pruned before its export, the restore has every old version that this deletion lists. So it has if a deletion of 0.4.0 follows pruned history and lists another device's blob, until an earlier deletion lists an own blob from after that history.

**Test.** `test_export_keeps_a_version_whose_successor_from_release_0_4_0_was_pruned`, `test_pruned_history_hides_no_new_blob_that_follows_an_archived_one`, `test_export_keeps_a_version_whose_successor_was_pruned_before_the_archive_began`, `restores_a_replaced_blob_unless_the_archive_has_each_new_pack`, and `test_member_of_release_0_4_0_applies_a_replacement_that_names_its_new_blob`.
