# 16.7 After a zone was down for 20 s, the control group keeps its majority in one zone

**Found by** a model that tested the store and replication.

**Symptom.** The failure of that zone then stopped all map changes.

**Cause.** `select_voters` ranked a current voter before the zone count.

**Fix.** Zones rank first. If a candidate is silent, the leader asks its whole zone at once, so that a large failed zone does not delay the choice of another.

**Cost.** One more change of voters when a zone returns. While it is down, the leader asks its nodes every 20 s.

**Test.** `test_voters_return_to_a_zone_that_was_down` in `regressions/tests/test_planner.py`, and
`selects_a_voter_in_a_zone_that_has_returned_and_then_keeps_the_voters` in `crates/sorrel-control/src/voters.rs`.
