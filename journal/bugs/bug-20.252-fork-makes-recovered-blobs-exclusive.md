# 20.252 A fork makes recovered blobs exclusive until their supplier syncs

No defect: the wait is the safest answer.

**Found by** the model that fixed [20.222](bug-20.222-recovered-blobs-stay-exclusive.md), from the source.

**Symptom.** A device counted 11 exclusive blobs instead of 1, the fork's own, until the dormant supplier of the other 10 synced. Nothing is lost.

**Cause.** The fork and the supplier were backups of one directory. The device cannot tell two executions apart: the second backup was restored beside the supplier, or over it. So the supplier counts as a holder only
after its next status. With a supplier from another directory, the count is 1.

**A wrong guess.** `find_ancestor_seq` links a loss to the recovered branch only while the loss's last record is that branch's head, and a fork there moves the head. A new branch for such a fork
changed no count in the original test or in three variants, and was not kept. If that link is ever missed, the count is too high.

**Test.** `holders::counts_a_dormant_supplier_of_recovered_blobs_after_a_fork_has_extended_them` and `counts_no_dormant_supplier_whose_directory_has_been_restored_again`.
