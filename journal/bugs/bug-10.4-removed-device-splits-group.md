# 10.4 A device that was removed under 0.1.0 and upgrades first splits the group

**Found by** a model that tested devices and their upgrade.

**Symptom.** A member that had missed the removal followed the removed device, and the other members' blobs no longer reached it.

**Cause.** The first device to upgrade wins the first slot with its own roster. A member that knew of its removal started a second log, and told nobody.

**Fix.** That member now removes the winner from the winner's log, with every device that it does not count as a member (`import/skipped_log.rs`). Unless one of them has removed a member, it proposes the same epoch 0 in the next slot, so all end in one log. It accepts no record or status from the removed devices, and their blobs come from a member or are reported as lost. If another log wins, it leaves the skipped one and reports `upgrade_conflict`.

**Cost.** A few more round trips in that case. One more singleton in the device entries of version 3. [20.80](bug-20.80-unlisted-member-starts-second-log.md) remains.

**Test.** `keeps_group_whole_when_removed_device_upgrades_first` and the three tests after it in `import/tests/first_epoch.rs`; `test_removed_device_that_upgrades_first_does_not_split_the_group` in `regressions/tests/test_upgrade.py`.
