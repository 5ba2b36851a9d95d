# 67.3 The `sent` deletion of a device that has left is discarded

**Found by** a model that ran `deletion` seed 67020734, which failed with "premature synced".

**Symptom.** A device deletes and leaves. A restored member, which has got no copy of the deletion, names its heads. Another member then discards the deletion in its mailbox, and is `synced` with the blobs.

**Cause.** Such a status counted as proof that the departure had returned, so the deletion needed a head that somebody had heard of. Nobody claims a marker snapshot after a leave.

**Fix.** If its sender has left and has no snapshot, a deletion takes effect unless a member that got a copy of it has named its heads. A member without the heads applies it too, in the interim check of [54.2](bug-54.2-deletion-frees-no-space-beside-a-roster-change.md), so that its statuses name it.

**Cost.** A modified program that leaves can still delete through a cut-off node until then. A `remove` of its ID claims the snapshot, which ends that.

**Test.** `applies_the_deletion_of_a_device_that_has_left_before_a_restore` in the simulator's tests.
