# 31.2 The second replacement of a phone hides all notes of the first

**Found by** a model that played a family's 18 months on real processes.

**Symptom.** While the laptop slept, the third phone had an empty inbox, and the second phone's handover never ended.

**Cause.** Only a member that had pruned a record itself could prove that it precedes a new device. The second phone had deferred it, or reported it as lost.

**Fix.** A device stores by author which later members its skipped gaps precede. Its full statuses name those gaps and its pruned ranges for each member in its initial sync.

**Cost.** Two optional fields in the repair state, and one in the status: 50 bytes per branch, for new devices only. Both phones need this release.

**Test.** `test_second_replacement_of_a_phone_gets_the_retained_blobs_of_the_first`, and `dormant_members.rs` in the simulator's tests.
