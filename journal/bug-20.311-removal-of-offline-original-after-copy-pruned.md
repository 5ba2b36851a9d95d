# 20.311 A copy removes its offline original without force, although only that has blobs that a member lacks

Open.

**Found by** a model that fixed [20.310](bug-20.310-removal-of-original-after-copy-pruned.md).

**Symptom.** A clone prunes before its first sync. Its original has added a device, and has been offline since before the clone joined. The clone's removal of the original is accepted, and the new device loses the pruned blobs.

**Cause.** The copy assumes that an original which has not reported has pruned what the copy has.

**Attempt.** The fix of 20.310 needs a status of the original. Without one, the copy's records are the same as if the original had pruned before the backup and been destroyed.
To count such an original as a holder would require force after that ordinary restore (`removes_a_destroyed_original_that_had_pruned_before_its_backup`).
Storing the instance ID with each pruning would separate the two, except for a snapshot of a file system. That was not built: it would still require force after a restore whose app prunes at startup.

**Test.** `holders::rejects_the_removal_of_an_offline_original_that_holds_what_its_clone_has_pruned`, an expected failure.
