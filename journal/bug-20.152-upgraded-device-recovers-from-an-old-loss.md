# 20.152 A device that upgrades from 0.2.0 recovers from a loss that has preceded its group

Open.

**Found by** two models, which tested the fixes for devices and for the relay.

**Symptom.** A relay of 0.3.0 lost two of three disks. A group was then created with 0.2.0. After the upgrade of one app, that device got no `sent` and was not
`synced` until its dormant peer had been online. Blobs are uploaded meanwhile.

**Cause.** A regression from 20.51. Release 0.2.0 stores no loss number, so every loss notice is new to an upgraded device.

**Attempt.** Adopting the first notice without a recovery was rejected. A token has no age, and a surviving one does not prove that the cells have survived, so
a device that has slept through the loss on 0.2.0 would be `synced` without sent blobs. A fix needs the relay to record the loss number with each token.

**Test.** `test_app_upgrade_starts_no_recovery_for_a_loss_before_the_group` in `regressions/tests/test_undetected_data_loss.py`, an expected failure.
