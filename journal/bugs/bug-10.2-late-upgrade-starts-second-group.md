# 10.2 A device of 0.1.0 that upgrades after relay data loss silently starts a second group

**Found by** a model that tested the operator's tools.

**Symptom.** Both sides reported `sent`, and neither got the other's blobs or a report.

**Cause.** No member stored the first entry or could derive its slot after the import, so a recovery neither claimed nor compared it. The late device won the empty slot.

**Fix.** A recovery ends by claiming a signed welcome of epoch 0 for each of its members (`import/first_epoch_replay.rs`). That needs nothing from the import, so it covers directories that 0.2.0 has imported. The late device reads its welcome first, follows it if a member has signed it, and takes a member's heads. If it has come before the recovery, the others find its welcome in their slots, and all report `forked`. If it cannot verify the signer, it reports `upgrade_conflict`.

**Cost.** 16 KiB per member of epoch 0 in each recovery of an imported group, and one more read per import. A welcome has a signature after it, which 0.2.0 ignores.

**Test.** `joins_its_group_after_relay_data_loss` and `reports_fork_if_late_device_precedes_recovery` in `import/tests/first_epoch.rs`; `test_device_that_upgrades_after_relay_data_loss_stays_in_its_group` in `regressions/tests/test_upgrade.py`.

The tester's script, `late_upgrade_after_relay_loss_splits_group.py`, needs the first upgraded device to be `synced`. That last test replaces it with the same six deliveries, and fails on 0.2.0.
