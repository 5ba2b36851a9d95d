# 20.330 A device whose own sends have filled its disk never syncs again

**Found by** a model that tested the changes to the client.

**Symptom.** Every `recv` failed with "device storage is full". `prune` succeeded, freed nothing, and left the reserve unused.

**Cause.** The last commit's checkpoint did not fit, so no acknowledgment could be stored, and no blob became prunable.

**Fix.** `prune` first completes that checkpoint with the reserve. After the next sync, another `prune` frees the blobs.

**Cost.** One more checkpoint per `prune`.

**Test.** `test_sender_that_has_filled_its_disk_can_prune_delivered_blobs`.
