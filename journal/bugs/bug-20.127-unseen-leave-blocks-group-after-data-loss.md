# 20.127 A `leave` that no member has seen before relay data loss blocks the group

**Found by** a model that tested the changes to devices.

**Symptom.** A tablet left while the others were offline, and all disks were erased. The others stay `waiting` and get no `sent`. They name the tablet, whose syncs do not help.
By the source, its forced removal ends the wait, with a loss report.

**Cause.** Only the tablet knows its entry, and a removed device does not repeat its log (`drive_replay`).

**Attempt.** At each sync, a departed device read its entry's slot, and repeated its log if that was empty. That ended the wait in the simulator, but forked another group after one loss.
There a phone had followed the `Leave` with its `Empty` entry while a laptop slept. The laptop read the repeated `Leave`, and claimed the next slot before the phone had repeated it.
The departed device cannot tell the two cases apart, and the laptop cannot poll the members in an epoch whose secret is exposed. A fork needs every device to be linked again, so the
change was undone. `sync_of_a_departed_device_does_not_fork_a_group_with_a_dormant_member` has that schedule.

**What the attempt had wrong.** The laptop can poll the members in that epoch. Its early claim was a bug of its own, [21.42](bug-21.42-empty-entry-forks-log-after-data-loss.md).

| Option | Result |
|---|---|
| The departed device repeats the entries before its `Leave`, and signs a notice that counts as its answer | In a model with 8,421 states, it neither stalled nor forked, where 0.3.0 stalled from 5 of 22 starts. Not built: it needs a new slot format, and leaves 21.42. |
| That notice without its epoch and the earlier entries | It forked in the model. |
| The attempt, after the fix of 21.42 (chosen) | No new format. |

**Fix.** At each sync, a departed device reads its entry's slot, and repeats its log if that is empty. It stops at a slot with another entry, and signals no fork, because the members may have removed it by force.

**Cost.** Such a sync waits for one read, unless the connection or the request fails. If the members have removed the device by force, and the relay then loses its data again, a sync of that device before
any member's forks the log. A device that was wiped after it left must still be removed by force.

**Test.** `sorrel-simulator/tests/simulation/departures.rs`, and `test_sync_of_a_departed_member_ends_the_wait_after_data_loss` in `regressions/tests/test_undetected_data_loss.py`.

**The fix at first worked only in the simulator.** Every wait of `sorrel-client` failed at once on a removed device. So `sync_once` returned an error after 10 ms, before the device had connected,
and the process test failed. The wait for a sync now ignores the removal, and ends with the sync's own report. `sync_of_a_departed_device_repeats_its_erased_entry` in `sorrel/tests/devices/durability.rs` covers the client.

**Wrong guess.** Two later commits to the recovery, 89a2df07 and 2037ee5d, were suspected. Neither is on this path.
