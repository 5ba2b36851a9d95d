# 20.36 The log of the first process after a backup is applied to that backup

**Found by** a model that tested the fixes of groups 2 and 4. It is a gap in the fix of 4.1.

**Symptom.** A backup was copied over the directory of the next process, which had been killed. The device had that process's state and no `Restored`. An app that
repeated a key got `sent` for a blob that reached nobody.

**Cause.** That log begins at the backup's commit ID, so the files were those of a plain crash.

**Fix.** A process that finds an empty log first commits only a new ID, and checkpoints. The log of its real commits then continues no backup. If another
process's transaction prevents the checkpoint, each transaction repeats this until it succeeds; a kill before that leaves the old outcome.

**Cost.** One commit and one checkpoint for each process that finds the directory closed and starts a write transaction.

**Test.** `opens_backup_that_was_copied_over_the_log_of_the_next_process` in `sorrel-client/tests/damage.rs`.
