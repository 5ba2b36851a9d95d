# 20.181 A removed device of 0.1.0 split off a member that it had never known

**Found by** the model that fixed [20.80](bug-20.80-unlisted-member-starts-second-log.md).

**Symptom.** A removed device upgraded first. It knew neither of its removal nor of two members. One of those had missed the removal and upgraded next, and the removed device
added it. The other started a second log, which the remaining members followed. They reported `upgrade_conflict`, and the first had to be linked again.

**Cause.** A member that the first entry lacks does not endorse it, so the other one could not know that the log was in use.

**Fix.** Such a member signs a *join notice*. Before a device starts a second log, it reads the notices of the members that the entry lacks, then the signers' welcomes, then the next first slot
(`import/addition_check.rs`). If one has a welcome and that slot is free, it waits to be added, as after an endorsement. The notice alone does not make it wait, since a second log can still
welcome its signer. Nor does a welcome alone, which a thief could write. [20.271](bug-20.271-removed-device-splits-group.md) remains.

**Cost.** One more slot of 16 KiB for each member that epoch 0 lacks. The waiting device is in no group until an upgraded member adds it, which may need one that the first entry lists.

**Test.** `keeps_group_whole_when_removed_device_adds_unlisted_member` in `import/tests/first_epoch.rs`, in every order of the upgrades, and
`test_member_that_a_removed_device_has_added_stays_in_the_group` in `regressions/tests/test_upgrade.py`.
