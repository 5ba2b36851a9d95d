# 20.342 A backup from before the join stays `NotInGroup` after relay data loss

**Found by** the `relay-wipe` simulation, seed 44000511.

**Symptom.** A device was backed up before it had read its welcome. All earlier members were then removed, and the relay lost its data. The restored backup never entered the group.

**Cause.** A replay built each welcome from the stored entry of its epoch. A device stores no entry for its first epoch, so only earlier members repeated its welcome.

**Fix.** The replay of the whole log includes the device's own welcome, also if that carried no transitions.

**Cost.** One claim and one seal in each such replay. The welcome is still not repeated once the device, its joined copies and all earlier members are gone: no later member has that epoch's secret.

**Two executions.** The device reads an empty welcome slot in both: no member has added it, or the relay has lost its welcome and every member that knew the epoch is gone. So it stays `NotInGroup`, and must be
linked again. A device that has missed an entry which no running member knows ([20.56](bug-20.56-stranded-device-waits-forever.md)) likewise cannot tell that from dormant peers, and stays `waiting`.
`relay-wipe` seeds 82002683 and 6200137 reached these two states, so the simulated user now discards such a device after a day.

**Test.** For the defaults, the last two tests of `sorrel-simulator/tests/simulation/undecidable.rs`. For the fix, `wipes::backup_from_before_the_join_enters_the_group_without_an_earlier_member`.
