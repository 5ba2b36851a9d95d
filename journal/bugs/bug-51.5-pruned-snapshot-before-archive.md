# 51.5 An export erases a version whose unretained successor was pruned before the archive began

**Found by** a model that tried to break the fix of 30.1.

**Symptom.** Version 2 replaces version 1 without `is_retained`, and is pruned. The first export has version 1, the next has its deletion, and the restore has no version.

**Cause.** The restore takes history that was pruned before the old blob's export to hide no new version. The guide's recipe retains each snapshot, so it is not affected.

**Fix.** Open. To distrust pruned history would restore every old version from each archive that began after a prune. To retain every blob with `replaces` would stop the pruning of apps that never delete their last one. An exact rule needs the new blob's number in the deletion, whose encoding members of 0.4.0 must read.

**Test.** `test_export_keeps_a_version_whose_successor_was_pruned_before_the_archive_began`, an expected failure.
