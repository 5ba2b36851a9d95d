# 51.2 The full export of a restored backup says that it is complete

**Found by** a model that tried to break the fix of 30.5.

**Symptom.** A phone exports a note while it is offline, and is lost. Its backup prints `is_complete=true`, and the cleanup removes the only copy.

**Cause.** A backup whose original has not reached the relay since keeps its ID, and only a new ID counted as a restore.

**Fix.** The device stores that its storage's instance ID has changed, and is then never complete. A rolled-back disk snapshot keeps that ID. If its original has not connected since, the device still cannot tell.

**Cost.** A moved directory is never complete either.

**Test.** `test_full_export_of_a_backup_is_incomplete_without_an_archived_note`.
