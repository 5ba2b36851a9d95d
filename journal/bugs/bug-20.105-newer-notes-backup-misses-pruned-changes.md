# 20.105 A notes backup that is newer than the device's misses pruned own changes

**Found by** a model that tested the clients.

**Symptom.** A note was missing for good, with exit status 0.

**Cause.** The fix of 20.43 accepted the whole count of a former ID, including blobs that the restored device never had.

**Fix.** The count is limited to what this storage has through that ID.

**Cost.** After several restores and a prune, `--accept-loss` may be needed although nothing is missing.

**Test.** `test_notes_backup_that_is_newer_than_device_backup_reports_pruned_changes` in `regressions/tests/test_notes_restores.py`.
