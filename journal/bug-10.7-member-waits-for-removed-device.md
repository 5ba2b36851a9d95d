# 10.7 After the upgrade from 0.1.0, a member that missed a removal waits for the removed device

Open.

**Found by** a model that tested devices and their upgrade.

**Symptom.** The laptop stayed `waiting` for a tablet that was online and knew of its own removal.

**Cause**, read from the source. A device that was removed under 0.1.0 takes no part in version 2, so it tells nobody.

**Attempt.** None yet.

**Test.** `test_member_does_not_wait_for_a_removed_device` in `regressions/tests/test_upgrade.py`, an expected failure.
