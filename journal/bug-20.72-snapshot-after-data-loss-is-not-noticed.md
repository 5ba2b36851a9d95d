# 20.72 After relay data loss, the later blobs of a sender that is restored in place are lost without a report

Open.

**Found by** the model that fixed 20.55.

**Symptom.** That of 20.54 and 20.55, if the restore keeps the database's inode and birth time: a disk snapshot, or a copy over the existing file.

**Cause.** No remaining device or node has a trace of those blobs or of the restore. The state equals that of a sender that has slept since the backup.

**Attempt.** The instance ID of 20.55 covers only restores that create the file. Covering these would need a loss report on every device after every
loss of its mailbox, also where nothing is missing.

**Test.** `sender_that_is_restored_from_a_snapshot_after_a_wipe_causes_a_loss_report` in `sorrel-simulator/tests/simulation/wipes.rs`, an expected failure.
