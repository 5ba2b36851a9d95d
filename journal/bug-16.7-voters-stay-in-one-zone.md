# 16.7 After a zone was down for 20 s, the control group keeps its majority in one zone

Open. The [other part of 16.7](bug-16.7-refused-recover-leaves-group-incomplete.md) is fixed.

**Found by** a model that tested the store and replication.

**Symptom.** The failure of that zone then stopped all map changes.

**Cause**, read from the source. `select_voters` ranks a current voter before the zone count (`voters.rs`).

**Attempt.** None yet.

**Test.** `test_voters_return_to_a_zone_that_was_down` in `regressions/tests/test_planner.py`, an expected failure.
