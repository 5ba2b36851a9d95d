# 20.225 A handover sees no progress beside a steady sender

**Found by** a model that tested recorded histories, from the source. The device simulator reproduced it.

**Symptom.** The successor kept acknowledging earlier blobs, but `repair_steps`, which renews the timeout of `handover`, stopped increasing.

**Cause.** The fix of [20.112](bug-20.112-handover-timeout-never-expires.md) subtracted every later blob from the successor's lag, also those that it had received.

**Fix.** The handover records each branch's head, and counts the unreceived blobs through those heads.

**Cost.** None.

**Test.** `holders::counts_the_progress_of_a_successor_that_also_receives_later_blobs`.
