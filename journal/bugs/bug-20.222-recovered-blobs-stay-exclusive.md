# 20.222 Recovered blobs stay exclusive beside their supplier

**Found by** a model that tested recorded histories.

**Symptom.** `handover` and `leave` failed, and `prune` kept the blobs, although the member that had supplied them was online.

**Cause.** That member had a later loss, so only its reported branches counted. Its head was on the local branch after the loss, which had no link to the recovered records.

**Fix.** The path of a reported head continues below a loss whose last record is the head of another branch (`find_ancestor_seq`). The hashes prove that link.

**Cost.** None. A fork that extends the recovered branch breaks that link again ([20.252](bug-20.252-fork-makes-recovered-blobs-exclusive.md)).

**Test.** `holders::counts_the_supplier_of_recovered_blobs_that_has_lost_a_later_blob`.
