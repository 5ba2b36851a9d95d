# 12.4 A sender that connects only briefly does not evict from a full mailbox

Open.

**Found by** a model that tested the device protocol.

**Symptom.** 10 of 10 sends were refused, although a second holder had every blob.

**Cause**, read from the source. Pressure is not stored, and the plan that a refusal schedules does not count as pending work (`session.rs`, `components.rs`).

**Attempt.** None yet.

**Test.** `test_sender_that_connects_briefly_evicts_under_pressure` in `regressions/tests/test_short_syncs.py`, an expected failure.
