# 65.2 The simulator reports a loss after the removal of an ID whose original is dormant

**Found by** a model that ran `notes` seed 65000168, which failed with "loss after departure". It is a bug of the oracle.

**Symptom.** A new device reports a range as lost. A dormant directory, whose ID was removed without force, holds one of those blobs.

**Cause.** A backup had continued under that ID for five epochs, undetected, because its original had read nothing since. It had deleted the blob, and all running members had pruned the range before the new device joined. `record_unforced_removal` counted the original's blobs as known to the group, because it was once `synced`. No member can know that such a directory exists: it becomes a copy when it wakes.

**Fix.** Of the directories with one ID, only those count that were `synced` in the latest epoch.

**Test.** `original_that_its_backup_has_superseded_does_not_depart` in the oracle's tests.
