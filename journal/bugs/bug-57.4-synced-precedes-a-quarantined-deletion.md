# 57.4 A restored device is `synced` just before it applies a `sent` deletion

**Found by** `deletion` seed 57200629, by the rule "premature synced". `notes` seed 58002323 has the same cause: on 58cb4bb0 it fails, and passes with this fix alone.

**Symptom.** No member with the heads was left. The copy reported `synced`, and applied a former member's deletion only in its next commit. An app that exits then keeps the deleted blob until its next sync.

**Cause.** Such a deletion leaves the quarantine once the device has the heads and no recovery runs. That step of a commit preceded the ones that end those waits.

**Fix.** The commit repeats that step if a wait has ended.

**Test.** That seed, in `copy_applies_the_deletion_of_a_former_member_before_it_is_synced`. In a script with an abandonment, both commits fell into one step of the simulator.
