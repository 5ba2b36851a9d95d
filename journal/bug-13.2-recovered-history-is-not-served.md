# 13.2 Recovered history is not served above 256 blobs, or is never requested

Open.

**Found by** a model that tested the device protocol.

**Symptom.** A new device got 0 of 300 blobs that an online member had recovered.

**Cause**, read from the source. `find_branch` prefers the empty branch that the loss report began (`history/records.rs`).

**Attempt.** None yet.

**Test.** `test_recovered_history_is_served` in `regressions/tests/test_stalled_delivery.py`, an expected failure.
