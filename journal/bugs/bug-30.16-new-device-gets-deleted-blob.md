# 30.16 A new device gets a blob that was deleted before it was added

**Found by** a model that tested history on real processes, and by another that tested deletions.

**Symptom.** A dormant member or a backup that lacked the deletion answered the new device first, and the app read the deleted bytes.

**Cause.** A new device fetched history from any member, and deletions came only in their streams' order.

**Fix.** The adder uploads its deletions before `add` returns. The new device's app gets no entry until they have arrived. [The decision](../decisions/deletions-outside-streams.md) has the alternatives, and the [protocol](../../docs/protocol/deletion.md#deletions-outside-their-streams) the cases that remain.

**Cost.** `add` uploads every stored deletion. If the adder goes offline before `add` returns, even in a group without deletions, the new device waits for it, or for its removal or abandonment.

**A removed adder.** The quarantine discarded the adder's own deletions if it was removed before the new device woke, because a gap separated them from each acknowledged head. They now take effect if they have the digests of the reservation, which precedes the addition. That costs one slot read.

**An adder that lacks the deletion.** This was called undecidable, and another model refuted that: the deleter's [markers](../decisions/deletion-quarantine.md#deletion-markers) show that a deletion is missing. Unless its adder has had the heads and no gap, a new device now reads them, and hides its inbox while it is `waiting` for records of that deleter. So it is never `synced` later than before, but its app gets the other blobs later. A marker does not say which blobs to withhold. The read costs one round trip.

**What remains.** A deleter of 0.4.0 leaves no marker, and the relay can lose one. An adder of 0.4.0 looks like one without deletions. A backup has the blob in its own storage, and a device with little free space must prune before it can drain.
The first version also hid the inbox while the new device lacked the heads, which passed the test with a restored adder. But a restored phone beside a dormant laptop then gave its new device no blob at all, which is [87.2](bug-87.2-new-device-gets-no-blob.md). So a device whose epoch is not proven withholds nothing.

**Review.** An independent model has upheld only that the missing deletion's blobs are unknown, since a wait still helps: a device that finds such a marker, or cannot trust the markers, could defer all history from before its addition and deliver the later blobs at once, which avoids most of 87.2 and is left to try.

**Test.** `new_device_gets_no_blob_whose_deletion_its_restored_adder_lacks` and `new_device_gets_no_deleted_blob_after_relay_data_loss` are expected failures. `new_device_gets_no_blob_whose_deletion_its_adder_lacks`, `new_device_awaits_no_deletion_that_was_never_uploaded`, `new_device_applies_the_deletions_of_its_removed_adder`, `test_deletions_for_new_devices.py`, `deletion_transfers.rs` in the simulator's tests, and the oracle's rule "late disclosure". That rule now covers the deletions that the adder had, replacements included, instead of all explicit ones that were `sent`.
