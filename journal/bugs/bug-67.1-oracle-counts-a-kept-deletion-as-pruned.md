# 67.1 The simulator reports the early prune of a deletion that its device keeps

**Found by** a model that ran `notes` seed 67000423, which failed with "early prune". It is a bug of the oracle.

**Symptom.** After relay data loss, a member defers a deletion in quarantine and acknowledges the next blob. Another member prunes that blob before the status that names the deferral.

**Cause.** The oracle takes a deletion below a pruned blob for gone. No prune erases a deletion, and each repair answer begins with those that the requester lacks.

**Fix.** A prune may pass a record that a member has deferred, if the pruning device stores it as a deletion, or stores its deletion, and that deletion may be in quarantine.

**Test.** `permits_only_the_prune_of_a_deletion_that_a_member_has_deferred` in the oracle's tests.
