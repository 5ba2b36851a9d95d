# 20.80 A removed device of 0.1.0 can still split off a member that has missed its removal

Open.

**Found by** the model that fixed the upgrade.

**Symptom.** A removed device that does not know it upgrades first. The next member that knows of the removal was added after it. A third member has missed the
removal, and ends in a group without the others. They report `upgrade_conflict`, and it sees them leave.

**Cause.** The first entry has no secret for a device that its author does not know. That device cannot propose the same epoch 0, so it starts another log.

**Attempt.** [10.4](bug-10.4-removed-device-splits-group.md) covers the members that the entry lists. Making the unlisted one wait for those keeps the group whole.
But it then stays in no group for good if they are gone, which a thief can arrange by listing only a dormant member. A fix needs a way
for a device to move to another log.

**Test.** `keeps_group_whole_when_member_that_removed_device_lacks_upgrades_next` in `import/tests/first_epoch.rs`, an expected failure.
