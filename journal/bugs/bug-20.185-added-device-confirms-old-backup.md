# 20.185 A backup of 0.1.0 was confirmed by a device that it had added

**Found by** a model that tested the operator's tools.

**Symptom.** Both were `synced` without the blobs of a dormant member, and the unforced removal of that only holder succeeded.

**Cause.** Any imported member with heads confirmed another. The added device had its heads from the backup itself.

**Fix.** Heads are *direct* if the device has had a status, under 0.1.0 or since, from each member that it waits for and that joined before it. Two unconfirmed members confirm each other only if both have direct
heads (`components/upgrade.rs`). [20.182](bug-20.182-two-old-backups-confirm-each-other.md) remains.

**Cost.** A group in which under two upgraded devices precede a dormant member or have heard from it is `waiting` until that member upgrades or is removed by force. One more singleton in the device
entries of version 3, and one more value of `lost_history_epoch` in a status.

**Test.** `backup_and_devices_that_it_has_added_do_not_confirm_each_other` in `import/tests/confirmation.rs`, and `test_backup_is_not_confirmed_by_a_device_that_it_has_added` in
`regressions/tests/test_upgrade.py`.
