# 73.1 `delete_blobs` without IDs fails on a full disk

**Found by** a model that tested full disks and departures on real processes.

**Symptom.** Replaced blobs that waited for their deletion freed nothing, because each call failed.

**Cause.** Only a call with IDs used the reserve.

**Fix.** So does a call with queued replacements.

**Test.** `test_waiting_replacement_is_deleted_on_a_full_disk`.
