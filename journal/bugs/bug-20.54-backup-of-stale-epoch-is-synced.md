# 20.54 After relay data loss, a backup from before the other devices joined can be `synced` without their blobs

**Found by** a model that tested the fixes of group 9.

**Symptom.** A phone was backed up in a group of one, and added a laptop, which got `sent` for 5 blobs. After all disks were erased, the backup ran `recv` before
any member had connected. It succeeded with an empty inbox. 0.2.0 has the same fault.

**Cause**, read from the source. Without peers, every member has answered at once, and `finish_recovery` (`sorrel-sync/src/components/recovery.rs`) reports nothing, although the
device has noticed the loss of its mailbox.

**Fix.** The backup notices that its storage was copied (20.55), and reports a loss without a size before it is `synced`. The blobs arrive once a member repeats the log.

**Cost.** That of 20.55. A restore that keeps the instance ID is 20.72.

**Test.** `test_backup_of_a_group_of_one_is_not_falsely_synced` in `regressions/tests/test_undetected_data_loss.py`.
In `sorrel-simulator/tests/simulation/wipes.rs`, `backup_of_a_group_of_one_reports_a_loss_and_later_gets_the_blobs`.
