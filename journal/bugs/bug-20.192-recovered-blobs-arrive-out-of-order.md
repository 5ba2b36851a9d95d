# 20.192 A blob that was reported as lost arrives out of order

**Found by** a model that compared the documents' caveats with the known issues.

**Symptom.** A new device gets a loss report for pruned history, then the sender's later blob, and then that history, marked as recovered, when its dormant holder wakes.
A blob that returns with a backup or an abandoned member does the same.

**Cause.** A device cannot tell a dormant holder from a destroyed one, or know of a backup.

**Attempt.** Waiting for every member keeps the order. That was [13.1](bug-13.1-new-device-waits-for-dormant-member.md): the device got none of the blobs that were sent to it,
for as long as any member slept. Discarding what arrives late keeps the order too, and loses blobs that the group has. No third outcome exists while the only copy is offline.

**Fix.** The inbox no longer guesses. Skipped history is [deferred](../decisions/deferred-history.md), a late blob is a `Backfill` entry, and `Lost` needs every member's answer.

**Test.** `deferrals.rs` in the simulator's tests, and `test_history_of_a_dormant_holder_is_deferred_and_not_lost`.
