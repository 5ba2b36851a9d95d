# 57.5 A successor waits for a dormant member if the old phone has pruned everything

**Found by** `relay-wipe` seed 57300213, by the rule "needless force".

**Symptom.** The old phone stored no blob, so it was safe to wipe before it had answered a request. The new one then stayed `waiting`, and could remove it only by force.

**Cause.** A copy's predecessor ends a gap in the middle of a forked stream. A status named only the last pruned record of each branch as history, and in a forked stream that covers no other record.

**Fix.** A status for a new device also names each pruned predecessor.

**Test.** `successor_defers_the_pruned_predecessor_of_a_copy_without_an_answer` in the simulator's tests.
