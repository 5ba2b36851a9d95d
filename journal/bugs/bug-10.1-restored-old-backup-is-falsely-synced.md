# 10.1 A restored backup of 0.1.0 is falsely `synced`

**Found by** a model that tested devices and their upgrade.

**Symptom.** It lacked 5 blobs that its original had taken, and its unforced `remove` made the loss permanent.

**Cause.** Version 1 left no tokens, so a backup that upgrades first looks like its original. The import nevertheless kept its heads. A detected copy also took heads from its own stored statuses (`import/backlog.rs`).

**Fix.** Imported heads are unconfirmed until a member with heads has sent a full status, or every member has answered (`components/upgrade.rs`). Until then the device is `waiting`, rejects an unforced removal, and gives no new device its heads. If all those members are removed, it reports a loss of unknown size. A copy has no heads. A directory that 0.2.0 has imported, and that has had no full status, waits too.

**Cost.** The first device of a group to upgrade is `waiting` until a second one has upgraded. It sends and receives meanwhile. One more singleton in the device entries of version 3, and one more value of `lost_history_epoch` in a status, which 0.2.0 reads as "no heads".

**Test.** `import/tests/confirmation.rs`, and `test_restored_backup_is_not_falsely_synced` in `regressions/tests/test_upgrade.py`.

The tester's script for the stored status, `restored_old_backup_reports_false_synced.py`, needs the first upgraded device to be `synced`. `test_backup_of_an_interrupted_download_is_not_falsely_synced`
replaces it, and fails on 0.2.0.
