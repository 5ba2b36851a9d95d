# 20.220 A member that has skipped history counts as its holder

**Found by** a model that tested recorded histories, from the source. The device simulator reproduced it.

**Symptom.** Two new devices skipped five blobs, and their statuses to the only holder were lost. That holder's unforced `leave` succeeded.

**Cause.** The author's aggregate acknowledged past the skip. `list_received` stopped at the heads of a member's initial sync and `list_held` did not, so each new device counted as the other's holder.

**Fix.** Both stop there, and so does a release. Checks of what a member may take with it still use the acknowledgment.

**Cost.** During a member's initial sync, a release that relies on it waits for one full poll.

**Test.** `skips::counts_no_member_as_a_holder_of_history_that_it_may_have_skipped`.
