# 20.107 A deleted note returns from a backup that had not synced it

**Found by** a model that tested the clients.

**Symptom.** The note returned on every device.

**Cause.** A new file is recorded after receiving, and so replaced the deletion of its own earlier creation.

**Fix.** A new file whose creation is known under the same ID repeats that change.

**Cost.** None.

**Test.** `test_backup_with_new_file_that_was_synced_and_deleted_does_not_recreate_it` in `regressions/tests/test_notes_restores.py`.
