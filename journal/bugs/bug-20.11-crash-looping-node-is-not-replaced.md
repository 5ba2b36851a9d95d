# 20.11 A node that keeps crashing is never replaced

**Found by** a model that tested the operator's tools.

**Symptom.** After 34 starts in 70 s, 0 of its 38 shards had moved.

**Cause.** Any heartbeat reset the node's silence, which alone decided its death.

**Fix.** Silences add up until a contact lasts 10 s. From its third start, such a node is reported as silent while it runs too. The leader also replaces it as a
voter.

**Cost.** A node that runs for over 10 s between its crashes keeps its shards.

**Test.** `test_crash_looping_node_is_replaced` in `regressions/tests/test_planner.py`, and `sums_the_silences_of_a_crash_loop_until_a_contact_is_stable` in
`crates/sorrel-relay/src/node/context/outage.rs`.
