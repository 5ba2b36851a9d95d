# 40.4 A gap on another branch makes a restore keep replaced versions

**Found by** `notes` seeds 41001691, 41001837 and 41002030. Seed 41003123 has the same symptom, and was not traced. The fix of 30.1 has caused it.

**Symptom.** The archive has the new version and its replacement, and the restore shows the old version too, with a `Lost` entry.

**Cause.** The restore decides by sequence numbers whether a gap precedes a replacement. After a restored backup has forked the stream, the gap may be on the other branch.

**Fix.** A replacement [names its new blobs](../decisions/archived-replacements.md#naming-the-new-blobs) by their IDs, so no other gap counts. For one that 0.4.0 has signed, the restore [follows the hashes](../decisions/archived-replacements.md#replacements-without-names) of its ancestors.

**Test.** `test_gap_on_another_branch_restores_no_replaced_version`, also with 0.4.0. The oracle now excuses a dropped replacement only if the archive lacks one of its new blobs.
