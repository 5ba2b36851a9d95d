# 20.271 A removed device of 0.1.0 that upgrades first can keep a member that has missed its removal

Open.

**Found by** the model that fixed [20.181](bug-20.181-removed-device-adds-unlisted-member.md).

**Symptom.** The member that has missed the removal follows the removed device's log. The others start a second log and report `upgrade_conflict`, and that member must be linked again. It takes one of:

- The removed device knows none of the remaining members.
- It removes a member.
- It adds the member between another device's read of that member's welcome and its claim of it.

**Cause.** A device cannot move to another log.

**Attempt.** The fix of 20.181 could also wait in the first case. But no member of the first entry would ever upgrade, and a member that was added later reads no join requests, so the wait could be
permanent. The third case needs one atomic claim of two slots: a device that claimed the welcome first and then lost the first slot would leave that member in a log that nobody follows.

**Test.** `keeps_group_whole_when_removed_device_lists_no_member` in `import/tests/first_epoch.rs`, an expected failure. `leaves_log_in_which_removed_device_has_removed_member` shows the second case.
