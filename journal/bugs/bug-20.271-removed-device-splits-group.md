# 20.271 A removed device of 0.1.0 that upgrades first can keep a member that has missed its removal

No algorithm prevents the split. The member that is split off now reports it.

**Found by** the model that fixed [20.181](bug-20.181-removed-device-adds-unlisted-member.md).

**Symptom.** The member that has missed the removal follows the removed device's log. The others start a second log and report `upgrade_conflict`, and that member must be linked again. It takes one of:

- The removed device knows none of the remaining members.
- It removes a member.
- It adds the member between another device's read of that member's welcome and its claim of it.

**Cause.** A device cannot move to another log.

**Attempt.** The fix of 20.181 could also wait in the first case. But no member of the first entry would ever upgrade, and a member that was added later reads no join requests, so the wait could be
permanent. The third case needs one atomic claim of two slots: a device that claimed the welcome first and then lost the first slot would leave that member in a log that nobody follows.

**Two executions.** The member has the same directory, and reads the same mailboxes and slots, in both:

1. The first device to upgrade is a member, and the others are dormant.
2. A dormant member has removed that device, and neither of the two has heard of it.

A wait for the dormant members would stop every group of the first kind for up to 18 months. So the member follows that device.

**Default.** It stops at the first evidence. It keeps its roster of version 1, and reads the next first slot after each drain, before it is `synced` (`import/later_entries.rs`). If the rule for
endorsements finds its log superseded, it reports `upgrade_conflict` and `forked`. The reads end once each member of version 1 has answered or was removed. A device that
was removed after the upgrade supersedes nothing, or a stolen laptop on 0.1.0 could stop the group.

**Wrong guess.** The first version also stopped a device that had waited to be added to the first log, and was then welcomed to the second. It now adopts the entry of the log that it is in.

**Cost.** One read per drain while a member has not upgraded. A device that 0.2.0 or 0.3.0 has imported has deleted its old roster, and cannot judge an entry.

**Test.** In `import/tests/first_epoch.rs`: `member_that_has_followed_a_removed_device_stops_at_the_second_log`, `leaves_log_in_which_removed_device_has_removed_member` and
`ignores_second_log_of_device_that_was_removed_after_the_upgrade`.
