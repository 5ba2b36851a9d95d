# 20.152 A device that upgrades from 0.2.0 recovers from a loss that has preceded its group

No algorithm exists for the data that relays have stored. The device recovers, because a wait is safer than a false `synced`.

**Found by** two models, which tested the fixes for devices and for the relay.

**Symptom.** A relay of 0.3.0 lost two of three disks. A group was then created with 0.2.0. After the upgrade of one app, that device got no `sent` and was not
`synced` until its dormant peer had been online. Blobs are uploaded meanwhile. `cluster form` without two replicas of a shard records a loss too.

**Cause.** A regression from 20.51. Release 0.2.0 stores no loss number, so every loss notice is new to an upgraded device.

**Attempt.** A device adopted its first notice without a recovery if its current mailbox had its token and no seal. That passed this bug's test. But a device that had slept through a real loss
on 0.2.0 was then `synced` without sent blobs: both variants of `test_app_upgrade_starts_a_recovery_for_a_loss_that_has_left_the_token` failed. The change was undone.

No change of the device alone can do better. These executions leave the same directory, and the same values in every mailbox and slot that it can read:

1. The relay loses two disks. A group is created on 0.2.0.
2. The group is created. The peer gets `sent` for a blob while the third node is down, and the other two lose their disks.

So the relay would have to store the evidence. None of these was built:

- The loss number with each token proves nothing, because 0.2.0 writes further tokens after a loss that it has not noticed. That is the test's second variant.
- The loss number with each claim of a slot would date a device's addition, because no recovery repeats a link code's reservation. That changes the nodes' records, their messages and the
  response to a read, and stores a coarse time with each slot. It helps only devices that were added after the loss.
- `form` could record no loss. But nodes get the same request from `recover --lost` after an erasure, where the absent nodes may return with tokens and only some cells.

**Test.** `test_app_upgrade_recovers_once_from_a_loss_that_it_cannot_date` in `regressions/tests/test_undetected_data_loss.py` requires the wait, its message and its end.
