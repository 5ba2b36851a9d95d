# 40.7 A handover waits for a dormant member in a group with restores and losses

**Found by** `deletion` seed 41000902. `notes` seed 52000204 has the same pattern: the adder has reported the first blobs of a stream as lost, and has pruned. `deletion` seed 52000114, a stalled member, passes with the same fix.

**Symptom.** The successor misses 37 records and waits for the one dormant member, so the handover does not end. The old device is `synced`, and has pruned.

**Cause.** A copy's first blob waits for a record in the middle of its original's stream. In a forked stream, only an answer that names this very record as pruned shows that it is history.
The old device had pruned it on a branch that begins after a loss, and for such a branch its answer said only that it lacks the record.

**Fix.** That answer says that the record is pruned, with no common ancestor.

**Test.** `new_device_defers_a_forked_stream_that_its_adder_has_pruned_after_a_loss` in the simulator's tests.
