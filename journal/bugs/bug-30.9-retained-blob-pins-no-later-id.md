# 30.9 After a restore, a retained snapshot no longer protects later edits

**Found by** two models, and the simulator's rule "unpinned blob".

**Symptom.** A new device gets the snapshot, and `Lost` for the edits of the restored sender.

**Cause.** Pruning stopped only on the retained blob's own branch.

**Fix.** A branch is not pruned while a retained blob precedes it: across a fork, a skipped range or an earlier ID.

**Test.** `test_retained_blob_pins_the_later_blobs_of_a_restored_sender`, and that rule.
