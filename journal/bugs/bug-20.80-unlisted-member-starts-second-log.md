# 20.80 A removed device of 0.1.0 split off a member that had missed its removal

**Found by** the model that fixed the upgrade.

**Symptom.** A removed device that did not know it upgraded first. The next member that knew of the removal had been added after it. A third member had missed the
removal, and ended in a group without the others.

**Cause.** The first entry has no secret for a device that its author does not know. That device could not propose the same epoch 0, so it started another log.

**Fix.** A member *endorses* the first entry of another device before it follows it: it proposes the same epoch 0 in the next free slot (`import/endorsement.rs`). If the
endorsement wins, the unlisted device waits to be added to that log. If that device wins, the member joins its log instead. So the unlisted device waits only if a member has
upgraded. Letting it always wait was rejected, because a thief could list only a dormant member. [20.181](bug-20.181-removed-device-adds-unlisted-member.md) covers a member that cannot endorse.

**Cost.** Once per upgraded device: one more slot of 16 KiB, and one read for each member that has upgraded before it. A device that 0.2.0 upgrades endorses nothing.

**Test.** `keeps_group_whole_in_any_order_with_member_that_removed_devices_lack` and `keeps_group_whole_when_endorsement_races_with_second_log` in `import/tests/first_epoch.rs`;
`test_member_that_joined_after_a_removal_does_not_split_the_group` in `regressions/tests/test_upgrade.py`.
