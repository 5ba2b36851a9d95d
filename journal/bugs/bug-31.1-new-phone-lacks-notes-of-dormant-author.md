# 31.1 A new phone shows none of a dormant member's notes, and the handover never ends

**Found by** a model that played a family's 18 months on real processes.

**Symptom.** The members had pruned the laptop's first blob. Its retained notes were on the new phone's disk, and not in its inbox, until the laptop woke.

**Cause.** A gap was deferred only once the author of the waiting records had said that it lacks the gap. A dormant author says nothing.

**Fix.** That condition is gone. An author that may still be uploading its history postpones the deferral with each cell instead. See [deferred history](../decisions/deferred-history.md#beside-members-that-sleep-for-good).

**Cost.** If the adder has pruned history and its author is offline for 6 s, that history arrives as `Backfill` entries.

**Test.** `test_pruned_history.py`, `dormant_members.rs` in the simulator's tests, and the phase with dormant members in the random schedules.
