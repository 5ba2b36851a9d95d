# 33.7 Backups and imports of old releases are `synced` without blobs

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** Backups of 0.1.0 overwrite their directories in place. Two of them confirm each other, or one from before the first `add` is a group of one. Either is `synced` with none of five blobs. By reading, so is a torn backup of 0.2.0, and a device that 0.2.0 or 0.3.0 has imported misses a second log.

**Cause.** 0.1.0 left no tokens, and an overwrite keeps the file's identity.

**Fix.** Which blobs are missing stays unknown, so it is a report (`completeness/imports.rs`). An imported group of one appends `LostHistory` with `CopiedDirectory`. So does a device that is confirmed while a member of 0.1.0 is silent, unless that member has answered by the end of the drain. Statuses pass the report on only until it has, so later devices of the group get none.

**Cost.** One needless entry on the device of a group of one, and on all but the last devices to upgrade in a group of three or more. The notes app fails one run there. Since [73.6](bug-73.6-backups-from-before-an-addition.md), every imported device gets it.

**Fix of the earlier imports.** How 0.2.0 to 0.4.0 confirmed a device is not stored, but its epoch 0 and the members that have never answered are. So its upgrade makes the same report due if that epoch has one member, or a silent one. The author of a second log is such a silent member, so the report covers that too. It cannot take back a `synced` of the earlier release.

**The torn backup of 0.2.0.** That release stored neither a digest nor the identity of its file. These executions leave the same directory, mailbox and tokens, also for a member that answers:

1. The device acks a status, which changes only its token's counter. It is closed and upgraded.
2. It acks a blob while a program copies its files. The copy gets the page with the new counter, and the old pages of the stream and the inbox. It is restored and upgraded.

No later release can store another fact in a directory that 0.2.0 has written. The blob's sender repairs it at its next sync, so only a wait for every member helps, which takes 18 months in the first execution. The file's birth time does not show a restore in place. So each directory of version 2 that has the heads appends one `LostHistory` with `CopiedDirectory` at its first drain. Later devices do not inherit it. A copy whose records or inbox go beyond their heads is still refused (`refuses_version_2_entries_of_two_commits`).

**Cost.** One needless entry on each device that upgrades from 0.2.0. If 0.3.0 or 0.4.0 has upgraded a torn backup, that release has already answered `synced`, and has left a directory like any other of its version. The sender's next sync still repairs it.

**Test.** `test_upgraded_backups.py`, and `passes_snapshot_report_on_until_the_dormant_member_has_answered`. For 0.2.0, `version_2_copy_with_only_a_later_token_counter_is_not_falsely_synced`. The second log has none for the earlier imports.
