# 20.324 A release records copies as spared that were never uploaded

**Found by** the model that fixed [20.320](bug-20.320-intact-copies-displace-released-ones.md), with a simulator test of spared copies.

**Symptom.** An author was the only holder of 23 blobs of a dormant new member's history. It uploaded about half, stayed online, and never deposited the rest, which was lost with it.

**Cause.** A member that had pruned those blobs named them as released for the new member, which ended the author's upload. The author's release then recorded all of them as spared, and so as stored.

**Fix.** An author records only confirmed copies as spared. It deposits the others after that release.

**Cost.** Those deposits.

**Since then.** [Inspections](../decisions/redeposits-by-inspection.md) have replaced an author's record of spared copies.

**Test.** `redeposits::deposits_pruned_history_whose_upload_a_status_has_ended`.
