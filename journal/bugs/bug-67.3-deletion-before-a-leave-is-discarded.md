# 67.3 The `sent` deletion of a device that has left is discarded

**Found by** a model that ran `deletion` seed 67020734, which failed with "premature synced".

**Symptom.** A device deletes and leaves. A restored member, which has got no copy of the deletion, names its heads. Another member then discards the deletion in its mailbox, and is `synced` with the blobs.

**Cause.** Such a status counted as proof that the departure had returned, so the deletion needed a head that somebody had heard of. Nobody claims a marker snapshot after a leave.

**Fix.** If its sender has left and has no snapshot, a deletion takes effect unless a member that got a copy of it has named its heads. A member without the heads applies it too, in the interim check of [54.2](bug-54.2-deletion-frees-no-space-beside-a-roster-change.md), so that its statuses name it.

**Its cost was a hole:** a modified program could delete after an ordinary leave, through a cut-off node. So a device that leaves now claims its own snapshot before the call returns, which takes two round trips and a slot. It has no secret of the next epoch, so the slot belongs to its last one.

**Open** if the leave has claimed none: it ran 0.4.0, was interrupted, or was modified already. In one execution such a device deletes and then leaves. In the other it leaves, and a cut-off node stores the same cells. A dormant member finds the same mailbox and log, and no other device needs a copy, so no wait helps. A member's later snapshot would void the `sent` deletions of 0.4.0 in the first, which is plain use, and a modified program can fill the slot first. A member with the heads that syncs, or a `remove` of the ID, ends the exposure.

**Review.** An independent model has upheld the remainder: the two executions are equal for any fact that a member could store, and a program that is modified before its leave may delete as a member anyway.

**Test.** `applies_the_deletion_of_a_device_that_has_left_before_a_restore` and `modified_program_erases_nothing_after_its_leave` in the simulator's tests. `modified_program_erases_nothing_after_a_leave_without_a_snapshot` is an expected failure.
