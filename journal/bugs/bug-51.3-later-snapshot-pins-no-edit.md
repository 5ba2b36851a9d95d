# 51.3 A snapshot that follows the backup pins no edit of the restored sender

**Found by** a model that tried to break the fix of 30.9.

**Symptom.** The restored app reads its original's snapshot, and edits it. A new device gets the snapshot, and `Lost` for the edit.

**Cause.** Only the blobs through the backup's last one pinned those of the copy.

**Fix.** Every retained blob of an earlier ID of the directory does.

**Test.** `test_snapshot_that_follows_the_backup_pins_the_edits_of_the_copy`.
