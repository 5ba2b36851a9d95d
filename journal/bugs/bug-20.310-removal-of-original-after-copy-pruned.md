# 20.310 The removal of an original loses blobs that only its copy had pruned

**Found by** the `lifecycle` simulation, seed 41002321.

**Symptom.** An undetected copy pruned blobs. Its original still held them, and added a device. The copy took a new ID and removed the running original without force. The new device got a loss report.

**Cause.** A member's `pruned_seq` only rises, and a copy raises that of its original: in its own storage when it takes a new ID, and on a peer through any status under the shared ID.
That is conservative for what a member surely holds. The removal, the handover and the request for lost blobs also used it for what a member possibly holds.

**Fix.** Once an original has sent a full status since its copy joined, those three use the values of its last full status. What it surely holds is unchanged.

**Cost.** One more stored entry. If such an original prunes after its last full status and is then destroyed, its removal needs force while a member lacks those blobs and nobody keeps them.

**Tests.** `holders::rejects_the_removal_of_an_original_that_holds_what_its_clone_has_pruned`. For a third member, `rejects_the_removal_of_an_original_whose_copy_has_reported_pruning_under_their_id` injects the effect of the copy's status.
[20.311](bug-20.311-removal-of-offline-original-after-copy-pruned.md) remains.
