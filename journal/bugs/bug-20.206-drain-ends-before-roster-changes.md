# The load generator's drain can end before its roster changes

**Found by** a model that ran the tests under load.

**Symptom.** `finishes_the_additions_of_devices_that_are_destroyed_while_offline` failed once, after a drain of 1 s of its 90, with "it counts 3 members, not 2".

**Cause.** The drain took a group as complete once each device counted the expected members. That count also holds before a pending addition and the removal of the same device. The final check then fell between the two.

**Fix.** The drain also waits until no device has an unfinished roster change, and all have the newest epoch.

**Cost.** None.

**Test.** `roster_change_is_unfinished_until_every_remaining_device_has_its_epoch` checks the condition. No test forces the race.
