# 15.1 After a rolling restart above 90%, a full relay cannot deliver a mailbox

Open.

**Found by** a model that tested recovery.

**Symptom.** 12 of 12 sent notes were undelivered after 90 s.

**Cause**, read from the source. Repair stops at 90%, and a majority read must store what it pulls (`sync/pulls.rs`).

**Attempt.** None yet.

**Test.** `test_full_relay_delivers_after_a_rolling_restart` in `regressions/tests/test_full_disks.py`, an expected failure.
