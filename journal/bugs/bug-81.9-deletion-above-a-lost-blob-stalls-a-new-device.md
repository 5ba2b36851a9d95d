# 81.9 A deletion above a lost blob makes a new device wait for a dormant member

Open. Nothing is lost, and the wait ends when that member syncs.

**Found by** a model that ran `deletion` seed 81055824, which fails with "stalled member". The script stalls on commit fa92c3b5 too.

**Symptom.** A new device is `synced`, and has deferred the history of an author that has a copy. Its adder has reported one of those blobs as lost, and deletes the later ones. The new device is then `waiting` for one blob.

**Cause.** The deletion rebuilds the end of the deferred range, so the lost blob becomes the end of a new gap. In a forked stream, `may_skip_gap` needs proof that this record precedes the device.
The adder has never had it, so its answer proves nothing, and the device has dropped the adder's preceding IDs at the end of its initial sync.

**Left to try.** The list of the deletion proves that the new end is an ancestor of the deferred one, so the gap could keep its deferral. `shorten_lost_range` does that for a lost range. No fix was built.

**Test.** `stays_synced_after_a_deletion_above_a_lost_blob_of_a_restored_author` in the simulator's tests is an expected failure. `stays_synced_after_a_deletion_above_a_lost_blob` is its control.
