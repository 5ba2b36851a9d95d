# 10.4 A device that was removed under 0.1.0 and upgrades first splits the group

Open.

**Found by** a model that tested devices and their upgrade.

**Symptom.** A member that had missed the removal followed the removed device, and the other members' blobs no longer reached it.

**Cause**, read from the source. The first device to upgrade wins the first slot with its own roster, and a member that skips that winner tells nobody (`import.rs`).

**Attempt.** None yet.

**Test.** `test_removed_device_that_upgrades_first_does_not_split_the_group` in `regressions/tests/test_upgrade.py`, an expected failure.
