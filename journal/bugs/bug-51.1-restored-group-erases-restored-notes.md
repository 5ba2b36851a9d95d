# 51.1 The export of a restored group erases the notes that its restore had

**Found by** a model that tried to break the fix of 30.1.

**Symptom.** An export fails, and the restore rightly has the old version. The restored device exports to the same archive, and the next restore has no version.

**Cause.** That device exports the old version again, and names the gap as lost. One such segment sufficed to ignore the gap. For segments of 0.4.0, it sufficed that any export had passed it.

**Fix.** Every segment with the old blob must excuse the gap, and only the heads of exports with the same pruned records count.

**Cost.** After a real loss, the versions from before it stay in the restore until their segments are removed.

**Test.** `test_export_of_a_restored_group_keeps_the_restored_version`.
