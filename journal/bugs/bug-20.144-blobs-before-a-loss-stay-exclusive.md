# 20.144 Blobs before a loss stay exclusive

**Found by** a model that tested recorded histories.

**Symptom.** Two restored devices had different losses in one stream. Both were synced, and one still counted blobs as `exclusive` that the other held.

**Cause.** The member's highest loss hid its acknowledgment of the earlier blobs, and the local loss separated them from the heads of its branches.

**Fix.** An acknowledged head counts from the highest start of the reported branches that it can be on.

**Cost.** None measured. The blobs still count as exclusive if such a branch starts above them.

**Test.** `test_blobs_before_different_losses_are_not_exclusive` in `regressions/tests/test_holders.py`.
