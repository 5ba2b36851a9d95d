# 20.181 A removed device of 0.1.0 can split off a member that it has never known

Open.

**Found by** the model that fixed [20.80](bug-20.80-unlisted-member-starts-second-log.md).

**Symptom.** A removed device upgrades first. It knows neither of its removal nor of two members. One of those has missed the removal and upgrades next, and the removed device
adds it. The other starts a second log, which the remaining members follow. They report `upgrade_conflict`, and the first must be linked again.

**Cause.** A member that the first entry lacks does not endorse it, so the other one cannot know that the log is in use.

**Attempt.** None was built. If that member endorsed the entry, every member that the entry lacks would be in no group until the removed device adds it. An endorsement after the
addition can lose its slot, and a device cannot move to another log.

**Test.** `keeps_group_whole_when_removed_device_adds_unlisted_member` in `import/tests/first_epoch.rs`, an expected failure.
