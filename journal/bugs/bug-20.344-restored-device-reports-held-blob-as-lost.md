# 20.344 A restored device reports a blob as lost that a member holds

**Found by** the device simulator (`lifecycle` seed 45003079, one of 6,000), run by a model.

**Symptom.** In a group with nine restores, a copy reported three blobs of a cloned author as lost, 6 s after its last answer. The oracle names that author as their holder.

**Cause.** The skip of [20.192](bug-20.192-recovered-blobs-arrive-out-of-order.md). The first record of a removed copy waited for its predecessor, which a member had pruned. A former member
counts as lacking every record, so the device skipped the gap before the predecessor's author had answered.

**Fix.** The gap is [deferred](../decisions/deferred-history.md).

**Test.** `defers_the_predecessor_of_a_removed_copy_that_its_silent_original_holds`, a script.
