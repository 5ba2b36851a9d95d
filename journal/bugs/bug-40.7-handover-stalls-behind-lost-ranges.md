# 40.7 A handover waits for a dormant member in a group with restores and losses

**Found by** `deletion` seed 41000902. `notes` seed 52000204 has the same pattern: the adder has reported the first blobs of a stream as lost, and has pruned. `deletion` seed 52000114, a stalled member, was not examined. Those two were the only failures in 600 seeds of each profile.

**Symptom.** The successor misses 37 records and waits for the one dormant member, so the handover does not end. The old device is `synced`, and has pruned.

**Cause.** Not traced. The old device has reported four ranges as lost, one of them in the dormant member's stream, and that member was restored three times. The rule of 31.1 defers only history that an online member has pruned or skipped.

**Fix.** Open. Nothing is lost, and the wait ends when the member syncs or is removed.

**Test.** `handover_ends_beside_a_dormant_member_after_losses` runs the `notes` seed, and is expected to fail. The fix of 56.2 has changed the schedule of the first one.
