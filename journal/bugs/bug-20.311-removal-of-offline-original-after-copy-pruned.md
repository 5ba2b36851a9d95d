# 20.311 A copy removes its offline original without force, although only that has blobs that a member lacks

**Found by** a model that fixed [20.310](bug-20.310-removal-of-original-after-copy-pruned.md).

**Symptom.** A clone prunes before its first sync. Its original has added a device, and has been offline since before the clone joined. The clone's removal of the original is accepted, and the new device loses the pruned blobs.

**Cause.** The copy assumes that an original which has not reported has pruned what the copy has.

**Attempt.** The fix of 20.310 needs a status of the original. Without one, the copy's records are the same as if the original had pruned before the backup and been destroyed.
To count such an original as a holder would require force after that ordinary restore.
Storing the instance ID with each pruning would separate the two, except for a snapshot of a file system. That was not built: it would still require force after a restore whose app prunes at startup.

**Fix.** A copy presumes nothing about what its original has pruned ([stated holdings](../decisions/stated-holdings.md)), and forgets what 0.3.0 has presumed.
Two executions give it the same observations: the original pruned before the snapshot and was destroyed, or the clone pruned after it and the original is offline.
It refuses in both, so the first needs force while a member lacks those blobs.

**Tests.** `holders::rejects_the_removal_of_an_offline_original_that_holds_what_its_clone_has_pruned`, `removes_a_destroyed_original_only_by_force_while_a_member_lacks_pruned_blobs`
and `test_upgraded_clone_does_not_presume_that_its_original_has_pruned`.
