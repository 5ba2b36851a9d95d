# 30.16 A new device gets a blob that was deleted before it was added

**Found by** a model that tested history on real processes, and by another that tested deletions.

**Symptom.** A dormant member or a backup that lacked the deletion answered the new device first, and the app read the deleted bytes.

**Cause.** A new device fetched history from any member, and deletions came only in their streams' order.

**Fix.** The adder uploads its deletions before `add` returns. The new device's app gets no entry until they have arrived. [The decision](../decisions/deletions-outside-streams.md) has the alternatives, and the [protocol](../../docs/protocol/deletion.md#deletions-outside-their-streams) the cases that remain.

**Cost.** `add` uploads every stored deletion. If the adder goes offline before `add` returns, even in a group without deletions, the new device waits for it, or for its removal or abandonment.

**A removed adder.** The quarantine discarded the adder's own deletions if it was removed before the new device woke, because a gap separated them from each acknowledged head. They now take effect if they have the digests of the reservation, which precedes the addition. That costs one slot read.

**What remains.** In each case the new device has neither the deletion nor a running member with it, and an outdated member offers the blob. It sees the same if nobody has deleted that blob: the adder lacked the deletion, or 0.4.0 has left no digests. If the adder is removed during `add`, or the relay has lost its upload, the digests can show that a deletion is missing. But only a dormant member may have it, so the device would wait where it does not today. A backup has the blob in its own storage.

An independent check has refuted the first of those for authors of this release: their [deletion markers](../decisions/deletion-quarantine.md#deletion-markers) show that a deletion is missing. So that case is an open bug with a fix left to try: the new device reads those markers, and withholds the history until it has their deletions. It would then wait for a dormant member.

**Test.** `new_device_gets_no_blob_whose_deletion_its_adder_lacks` is an expected failure. `new_device_applies_the_deletions_of_its_removed_adder`, `test_deletions_for_new_devices.py`, `deletion_transfers.rs` in the simulator's tests, and the oracle's rule "late disclosure". That rule now covers the deletions that the adder had, replacements included, instead of all explicit ones that were `sent`.
