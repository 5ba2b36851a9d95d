# 20.127 A `leave` that no member has seen before relay data loss blocks the group

Open.

**Found by** a model that tested the changes to devices.

**Symptom.** A tablet left while the others were offline, and all disks were erased. The others stay `waiting` and get no `sent`. They name the tablet, whose syncs do not help.
By the source, its forced removal ends the wait, with a loss report.

**Cause.** Only the tablet knows its entry, and a removed device does not repeat its log (`drive_replay`).

**Attempt.** At each sync, a departed device read its entry's slot, and repeated its log if that was empty. That ended the wait in the simulator, but forked another group after one loss.
There a phone had followed the `Leave` with its `Empty` entry while a laptop slept. The laptop read the repeated `Leave`, and claimed the next slot before the phone had repeated it.
The departed device cannot tell the two cases apart, and the laptop cannot poll the members in an epoch whose secret is exposed. A fork needs every device to be linked again, so the
change was undone. `sync_of_a_departed_device_does_not_fork_a_group_with_a_dormant_member` has that schedule.

**Test.** `test_sync_of_a_departed_member_ends_the_wait_after_data_loss`, an expected failure.
