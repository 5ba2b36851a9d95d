# 12.3 On a slow link, short syncs never complete their first batch

Open.

**Found by** a model that tested the clients.

**Symptom.** At 24 kbit/s, 12 syncs of 10 s stored 0 of 40 notes and uploaded 0 of 70.

**Cause**, read from the source. The first push and request of a connection are indivisible, and sized before any rate is known (`reader/credit_window.rs`, `upload.rs`).

**Attempt.** None yet.

**Test.** `test_syncs_on_a_slow_link_make_progress` in `regressions/tests/test_short_syncs.py`, an expected failure.
