# 20.72 After relay data loss, the later blobs of a sender that is restored in place are lost without a report

**Found by** the model that fixed 20.55.

**Symptom.** That of 20.54 and 20.55, if the restore keeps the database's inode and birth time: a disk snapshot, or a copy over the existing file.

**Cause.** The instance ID was that of the database's file, and nothing else could reveal a restore without tokens.

**First fix, in part.**
- The first write to a closed directory replaces an empty file, whose identity is part of the instance ID (`sorrel-client/src/storage/instance_id.rs`).
  A backup that overwrites the database, or all files, names an earlier one.
- After a loss, a device compares each peer's status with its own history. A counter or an acknowledgment that it has not sent proves a restore of any
  kind. A recovering peer takes no status with a used counter for an answer.

**Cost.** One file creation and one fsync of the directory for each process that writes to a closed directory. A file system without birth times
may reuse the inode, and then only the second check applies.

**Two executions.** Take two runs. In one, a phone is switched off, and the relay loses everything. In the other, its disk is imaged first, it gets
`sent` for a blob while its peers sleep, the relay loses everything, and the image is written back. Every device and node then has the same bytes in both
runs. The second needs a loss report before `synced`, and in the first that report is false. The ID of the kernel's boot would tell neither apart.

**Default.** Both get the report. It was first rejected because a `lost` event would be false in the first run. `LostHistory` with a cause claims only that completeness is unproven, which is true in both
([completeness.md](../decisions/completeness.md)). A founder that was copied before its first token, and finds no foreign one, appends it with `CopiedDirectory`. It waits for nothing and passes nothing on, so 20.151 does not recur.

A snapshot from before a roster change can still get `sent` in its old epoch, if no running member knows of the change. A wait would never end in the first run. An independent model could not refute this: a group of one can store its first addition nowhere else than on the relay and the added device.

**Test.** `changes_the_instance_id_only_when_a_backup_overwrites_the_files`, the in-place case of `test_blobs_of_a_restored_sender_arrive_or_are_reported_as_lost`, and
`snapshot_is_noticed_after_a_wipe_if_a_peer_has_heard_from_its_original_since`. For the default, `sender_that_is_restored_from_a_snapshot_after_a_wipe_causes_a_loss_report`
in `sorrel-simulator/tests/simulation/wipes.rs`, and both cases of `test_backup_of_a_group_of_one_is_not_falsely_synced`.
