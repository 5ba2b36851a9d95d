# 20.82 A backup of 0.1.0 that upgrades first locks out the members that it does not know

**Found by** a model that tested the operator's tools.

**Symptom.** The backup stayed `synced` without their blobs. They were in no group, and got no event.

**Cause.** The backup's roster became epoch 0. A device that epoch 0 lacks waited for a member that knows it, and none did.

**Fix.** Such a device stores its signed additions of version 1 in a slot (`import/join_requests.rs`). An imported member reads those slots before it is `synced`, adds the device, and waits for its heads. It ignores additions by a device that it knows to be removed, and stops reading once another device of version 1 has answered. Until then a backup accepts a removed device that it has never known, as it did under 0.1.0. [20.84](bug-20.84-old-backup-looks-like-group-of-one.md) remains.

**Cost.** One more round trip per drain until that answer, and one read per 10 minutes on an idle connection. An imported group of one pays both for good. 16 KiB per request, and one more singleton in the device entries of version 3. It does not cover a directory that 0.2.0 has imported.

**Test.** `backup_adds_devices_that_joined_after_it_and_waits_for_them` and `ignores_join_request_through_removed_device` in `import/tests/confirmation.rs`; `test_backup_that_upgrades_first_adds_a_later_member` in `regressions/tests/test_upgrade.py`.
