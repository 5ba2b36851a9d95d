# 64.4 After relay data loss, a restored device defers blobs that no deletion lists

**Found by** a model that ran `notes` seed 64100064, which failed with "forbidden deferral". The fix of 54.3 had caused it.

**Symptom.** A restored device that is still recovering reads `Deferred` for the numbers 8 to 10 of another restored device. Number 10 is a deletion, 8 repeats a deleted blob, and 9 is an ordinary blob. Later blobs then overtake 9, which the device stores.

**Cause.** `find_quarantined_gap` followed the parents of a quarantined deletion through every orphan. Since 54.3 a repetition and its descendants stay orphans, so they counted as a part of the gap.

**Fix.** The path leads only through deletions and the records that those list.

**Cost.** Blobs behind a repetition wait with it until the recovery ends, also if another deletion follows. They already did without that deletion.

**Test.** `defers_no_ordinary_blob_between_a_repetition_and_a_deletion` in the simulator's tests.
