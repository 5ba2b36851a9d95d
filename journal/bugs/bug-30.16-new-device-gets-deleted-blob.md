# 30.16 A new device gets a blob that was deleted before it was added

**Found by** a model that tested history on real processes, and by another that tested deletions.

**Symptom.** A dormant member or a backup that lacked the deletion answered the new device first, and the app read the deleted bytes.

**Cause.** A new device fetched history from any member, and deletions came only in their streams' order.

**Fix.** The adder uploads its deletions before `add` returns. The new device's app gets no entry until they have arrived. [The decision](../decisions/deletions-outside-streams.md) has the alternatives, and the [protocol](../../docs/protocol/deletion.md#deletions-outside-their-streams) the cases that remain.

**Cost.** `add` uploads every stored deletion. If the adder goes offline before `add` returns, even in a group without deletions, the new device waits for it, or for its removal or abandonment.

**Test.** `test_deletions_for_new_devices.py`, `deletion_transfers.rs` in the simulator's tests, and the oracle's rule "late disclosure". That rule now covers the deletions that the adder had, replacements included, instead of all explicit ones that were `sent`.
