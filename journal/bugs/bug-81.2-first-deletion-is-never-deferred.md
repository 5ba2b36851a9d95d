# 81.2 A new device waits for a dormant member because of a stream's first deletion

**Found by** a model that ran `deletion` seed 81020379, which failed with "stalled member".

**Symptom.** A new device had the deletion with which a former member's stream begins, and stayed `waiting`. Its adder had deferred the same gap.

**Cause.** Such a deletion stays a gap, because its predecessor is unknown. The device moved the adder's proof that the gap precedes it past each stored deletion, and so to number 0.

**Fix.** That proof stays at the first record.

**Cost.** None.

**Test.** `defers_a_deletion_that_begins_the_stream_of_a_former_member` in the simulator's tests.
