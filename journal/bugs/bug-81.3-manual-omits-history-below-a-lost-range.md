# 81.3 The manual says that history below a lost range is not deferred

**Found by** a model that reviewed the device oracle, with `notes` seed 75100296.

**Symptom.** A new device deferred blobs that no member had pruned.

**Cause.** A member names the end of a range that it has lost before the device joined, and that proof covers the ancestors. They were never sent to the device either, and each still arrives as a `Backfill`.

**Fix.** The manual was wrong, and now says so. The oracle's rule is the same as the manual's. The opposite change would have made a new device wait for a dormant member.

**Test.** `defers_the_history_below_a_lost_range` in the simulator's tests.
