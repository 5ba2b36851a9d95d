# 10.7 After the upgrade from 0.1.0, a member that missed a removal waits for the removed device

**Found by** a model that tested devices and their upgrade.

**Symptom.** The laptop stayed `waiting` for a tablet that was online and knew of its own removal.

**Cause.** A device that was removed under 0.1.0 took no part in version 2, so it told nobody.

**Fix.** Before it reports `removed`, it signs a notice in a slot that derives from its public identity (`import/notices.rs`). A member of an imported group reads the notice of each peer that has never answered, after each drain and with each probe, and removes its signer.

**Cost.** One read per sync and silent member of an imported group. The removed device needs one connection before it reports `removed`.

**Test.** `removes_device_that_knows_of_its_removal` in `import/tests/first_epoch.rs`; `test_member_does_not_wait_for_a_removed_device` in `regressions/tests/test_upgrade.py`.
