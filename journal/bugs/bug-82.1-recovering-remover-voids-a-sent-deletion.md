# 82.1 The status of a recovering remover makes a member discard a `sent` deletion

**Found by** the device simulator (`deletion` seed 81034101), run by a model.

**Symptom.** After relay data loss, a deletion becomes `sent` just before its author's removal seals the mailboxes. A member is `synced` without it, or waits for the remover.

**Cause.** The remover is still recovering, so the deletion is in its quarantine, and its full status does not name it. The member took that status for a list of all that the remover had received, and discarded the deletion without a look at the markers.

**Fix.** The status of a recovering member counts like one without the heads ([49.1](bug-49.1-headless-remover.md)): it decides no deletion.

**Cost.** One read of the marker snapshot. A recovering remover of 0.4.0 claims none, so it protects the members as little as one without the heads.

**Test.** `dormant_member_applies_a_deletion_that_was_sent_before_a_recovering_member_sealed_the_epoch`.
