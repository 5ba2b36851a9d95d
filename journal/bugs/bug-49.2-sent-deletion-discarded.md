# 49.2 A `sent` deletion is discarded and reported as lost

**Found by** a model that tested the fix of [30.3](bug-30.3-removed-device-erases-notes.md) on real processes.

**Symptom.** A restored backup had heard of its original's records, lacked them, and removed it by force. The laptop woke with the deletion in its mailbox, discarded it, and kept the deleted blob. The fix of 30.3 had caused this.

**Cause.** The remover's status showed that the removal had returned, and only acknowledged heads validated a deletion. A remover that joined later had got no copy to acknowledge.

**Fix.** The quarantine stores each deletion's epoch, and when each announcing member has joined. If no recipient of the deletion has announced the removal, a head counts that a member has heard of.

**Cost.** Such a head can come from the removed device itself, if a node has been cut off since before the remover joined. Since the markers of [49.1](bug-49.1-headless-remover.md), it counts only if the remover runs 0.4.0, or its removal has not returned.

**Test.** `test_deletion_quarantine.py`.
