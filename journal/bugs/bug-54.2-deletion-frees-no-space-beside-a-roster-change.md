# 54.2 A member's deletion does not free a full device beside a roster change

**Found by** a model that tested the fix of 31.4 on real processes.

**Symptom.** Retained blobs fill a phone. The laptop adds a device and then deletes them, or deletes them and then leaves. Every `recv` of the phone fails.

**Cause.** A pass read only the oldest undrained mailbox, and a former member's deletion left the quarantine only after a drain, which needs the space.

**Fix.** A pass reads the mailboxes of all epochs, and ends with an *interim check* of former members. That check discards nothing. It admits a deletion that a witness has forwarded or acknowledged, that the [marker snapshot](../decisions/deletion-quarantine.md#deletion-markers) has, or whose sender has left.

**Cost.** One slot read in such a pass. A full device applies the deletion of a device that has left even if the members' heads lack it, unless a `remove` has claimed its snapshot. The deletion of a removed device still needs the space for a drain if that device or its remover runs 0.4.0, and a dropped blob follows the deletion.

**Open** for those two. The dropped blob is the only link from the deletion to an acknowledged head, and 0.4.0 leaves no marker. Applying the deletion without that link would reopen [30.3](bug-30.3-removed-device-erases-notes.md).

**Test.** `test_full_devices_after_roster_changes.py`, whose removed device of 0.4.0 is an expected failure, and `full_device_applies_the_deletion_of_a_former_member` in the simulator's tests.
