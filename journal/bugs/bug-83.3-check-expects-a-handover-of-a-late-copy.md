# 83.3 The simulator expects a handover from a device that has just learned that it is a copy

A bug of the check, not of the product.

**Found by** the device simulator (`lifecycle` seed 81040032), run by a model.

**Symptom.** `stalled handover`, in the check of dormant members.

**Cause.** A destroyed original's last upload reached the relay after its backup had read the markers. The backup stayed `synced` under the old ID, until the check's `add` read them again.
It then took a new ID and needed a member's heads, but every other member was destroyed. That wait is right: the marker says that the original may have sent further blobs.

**Fix.** The check ends if the device has taken a new ID since the replacement began, still waits for the heads, and no other member is online. The group must then converge as usual.

In `deletion` seed 81051055, a delayed token of a closed connection arrived 16 s after the original's destruction, during another step of the check (`stalled member`). The same three conditions end the check after any step.

**Test.** Those seeds. `schedules::dormant_check_ends_at_a_copy_that_a_delayed_token_reveals` runs the second.
