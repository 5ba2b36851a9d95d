# 30.13 A restored backup keeps deleted blobs for good

**Found by** a model that tested deletions on real processes, and by another that replaced a phone.

**Symptom.** The backup was `synced`, and still had blobs that the group had deleted since.

**Cause.** A holder attached a pruned deletion only if its own stream had the pruned record, which a replacement phone's has not. And the answer's status overtook the attachments, so the requester reported the loss and ended the request before they arrived.

**Fix.** A holder looks deletions up by their numbers and sends them first. The answer says that it has some, and counts only after a further drain. [The decision](../decisions/deletions-outside-streams.md) has the alternatives.

**Cost.** One more drain per such answer. A device that 0.4.0 has left with such blobs is not repaired: delete them again there.

**Test.** `test_deletions_for_backups.py`, `deletion_transfers.rs` in the simulator's tests, and `deletions::backup_erases_many_blobs_whose_deletions_every_member_has_pruned`, which was expected to fail.
