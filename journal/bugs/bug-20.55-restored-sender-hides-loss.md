# 20.55 After relay data loss, the blobs of a sender that is restored from an older backup are lost without a report

**Found by** a model that tested the fixes of group 9.

**Symptom.** A phone was backed up, and got `sent` for 5 blobs while a laptop slept. All disks were erased, and the backup replaced the phone. The laptop became
`synced` with neither the blobs nor a loss report. 0.2.0 has the same fault.

**Cause**, read from the source. The tokens and markers that reveal a restore are erased. The backup answers under the original's ID with its older head, which ends the laptop's
recovery (`sorrel-sync/src/components/recovery.rs`).

**Fix.** A device stores the inode and birth time of its database. If they have changed, and it finds data loss before a drain of intact mailboxes, its statuses name
a restore. It and each recovering peer then report a loss without a size.

**Cost.** The report also appears if the original had sent nothing more. A restore that keeps the inode is 20.72.

**Test.** `test_blobs_of_a_restored_sender_arrive_or_are_reported_as_lost` in `regressions/tests/test_undetected_data_loss.py`.
In `sorrel-simulator/tests/simulation/wipes.rs`, `restored_sender_causes_a_loss_report_only_if_the_relay_has_lost_its_tokens`.
