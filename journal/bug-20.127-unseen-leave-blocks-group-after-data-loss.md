# 20.127 A `leave` that no member has seen before relay data loss blocks the group

Open.

**Found by** a model that tested the changes to devices.

**Symptom.** A tablet left while the others were offline, and all disks were erased. The others stay `waiting` and get no `sent`. They name the tablet, whose syncs do not help.
By the source, its forced removal ends the wait, with a loss report.

**Cause.** Only the tablet knows its entry, and a removed device does not repeat its log (`drive_replay`).

**Attempt.** None yet.

**Test.** `test_sync_of_a_departed_member_ends_the_wait_after_data_loss`, an expected failure.
