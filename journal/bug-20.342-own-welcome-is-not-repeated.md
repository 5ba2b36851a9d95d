# 20.342 A backup from before the join stays `NotInGroup` after relay data loss

**Found by** the `relay-wipe` simulation, seed 44000511.

**Symptom.** A device was backed up before it had read its welcome. All earlier members were then removed, and the relay lost its data. The restored backup never entered the group.

**Cause.** A replay built each welcome from the stored entry of its epoch. A device stores no entry for its first epoch, so only earlier members repeated its welcome.

**Fix.** The replay of the whole log includes the device's own welcome, also if that carried no transitions.

**Cost.** One claim and one seal in each such replay. The welcome is still not repeated once the device, its joined copies and all earlier members are gone: no later member has that epoch's secret.

**Test.** `wipes::backup_from_before_the_join_enters_the_group_without_an_earlier_member`.
