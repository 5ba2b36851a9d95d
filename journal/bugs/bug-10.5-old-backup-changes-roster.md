# 10.5 A backup of 0.1.0 adds removed devices again, or leaves a large group

**Found by** a model that tested the operator's tools.

**Symptom.** After more than 64 removals, removed devices were members again. With a long chain of adders, the backup skipped the first entry.

**Cause.** The first entry names at most 64 removed devices, and only those that its author knows of. A backup added every other device of its roster. The entry also dropped the additions that did not fit its slot, so a backup could not verify the author.

**Fix.** A device reserves the link code of each removed device that the first entry does not name, which makes its addition fail. It proposes no addition if that list may be incomplete. Additions that do not fit go to overflow slots, which the author claims before the entry (`import/first_entry.rs`).

**Cost.** 16 KiB per such device. In a group with 64 or more removals, a device that the first entry lacks must be added again with its link code.

**Test.** `backup_adds_no_device_beyond_listed_removals`, `backup_adds_no_removed_device_that_winner_has_not_known` and `backup_follows_author_with_long_chain_of_adders` in `import/tests/first_epoch.rs`; `test_backup_adds_no_removed_device` in `regressions/tests/test_upgrade.py`.

The tester's script, `old_backup_leaves_large_group.py`, needs the first upgraded device to be `synced`. `test_backup_stays_in_a_group_with_a_long_chain_of_adders` replaces it, and fails on 0.2.0.
