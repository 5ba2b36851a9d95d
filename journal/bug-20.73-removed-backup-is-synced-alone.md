# 20.73 After relay data loss, a removed device's backup from a group of one is `synced` and gets `sent`

Open.

**Found by** the device simulator, run by the model that fixed 20.54.

**Symptom.** The backup reports a loss without a size. It is then `synced`, and gets `sent` for blobs that reach nobody, until a member has repeated the log.

**Cause.** It has no member to wait for, and no trace of a later epoch. The same holds if every member of its epoch is such a backup.

**Attempt.** The loss report of 20.54. A wait would never end for the backup of a group that still has one member, whose state is the same.

**Test.** `removed_backup_of_a_group_of_one_is_not_synced` in `sorrel-simulator/tests/simulation/wipes.rs`, an expected failure.
