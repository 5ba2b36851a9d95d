# 88.4 A marked deletion is discarded after relay data loss

**Found by** a model that tested the fix of [76.6](bug-76.6-lost-marker-is-not-repeated.md) on real processes.

**Symptom.** All nodes are erased. A phone uploads its `sent` deletion and the marker again, and its backup then removes it. The dormant laptop discards the deletion, and keeps the blob.

**Cause.** A device that had noticed a loss trusted no snapshot. A second `remove` can replace a lost one, with the markers that the target has written since the first.

**Fix.** A snapshot says whether the call that made the roster entry has claimed it before its return. Such a snapshot counts after a loss too.

**Cost.** One slot read.

**Test.** `dormant_member_applies_a_marked_deletion_after_relay_data_loss` in the simulator's tests.
