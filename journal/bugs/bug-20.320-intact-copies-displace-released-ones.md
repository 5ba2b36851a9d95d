# 20.320 A redeposit of intact copies displaces that of released ones

**Found by** a model that tested custody on real processes. The fix of [20.250](bug-20.250-last-holder-misses-a-release.md) caused it.

**Symptom.** Two authors had each sent 57% of a quota, and one had released its copies and was removed. The other stayed online and was then destroyed. The dormant member lost 39 of 120 sent blobs.

**Cause.** Redeposits were uploaded in the order of their authors' IDs, and stop at pressure. Copies that were only presumed released used the quota first. Spared copies did the same within one branch.

**Fix.** The order is now: known releases, presumed releases of other authors, the depositor's own presumed releases, and spared copies. A release is also known by a watermark that is committed before
its first request, which covers partial and unconfirmed ones. Above it, an author acts on a former member's acknowledgments only after the takeover of each removed author's branches, which starts their redeposits.

Probing cannot replace the presumption, since a removal seals the mailbox with the originals, and a sealed mailbox answers no probe. The watermark alone would miss the releases of custodians.

**Cost.** Intact copies in a sealed mailbox are still duplicated, with the quota that remains below pressure. A redeposit that becomes necessary later in the same epoch has that much less.
If the presumed releases exceed that quota, intact ones among them can precede one that is real. One singleton in `device-entries` 3.
After a removal, an author's presumed redeposit waits for those takeovers: 3 `R`/8, plus `R`/8 per rank, and longer if it joined while the owner was dormant.

**Since then.** [Inspections](../decisions/redeposits-by-inspection.md) have replaced an author's presumptions, which removes this cost. Only the blobs of another author that is gone are still presumed released, and go last.

**Test.** `redeposits::deposits_released_copies_before_*`, `deposits_a_released_prefix_before_*` and `deposits_the_copies_of_a_removed_author_before_its_own_presumably_released_ones`.
