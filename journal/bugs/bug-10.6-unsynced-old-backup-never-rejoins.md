# 10.6 A backup of 0.1.0 from before its first sync never rejoins

**Found by** a model that tested the operator's tools.

**Symptom.** It had 0 of 5 blobs and no member after 45 s.

**Cause.** It took a new identity before it had a roster, and then read the welcome slot of that identity. Nor did the winner of the first slot have a welcome.

**Fix.** A device without an epoch reads the welcome of its first identity, and then continues as a copy (`membership.rs`). Each imported member claims its own welcome.

**Cost.** One more claim per import.

**Test.** `continues_backup_without_roster_as_copy` in `import/tests/first_epoch.rs`; `test_backup_from_before_its_first_sync_rejoins` in `regressions/tests/test_upgrade.py`.

The tester's script, `restored_old_backup_is_not_in_group.py`, needs the first upgraded device to be `synced`. That last test replaces it, and fails on 0.2.0.
