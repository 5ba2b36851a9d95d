# 13.1 After a prune, a new device gets none of that sender's blobs while any member is dormant

Open.

**Found by** a model that tested the device protocol.

**Symptom.** It had 0 of 10 blobs that were sent after it joined.

**Cause**, read from the source. Records after a gap stay orphans, and a gap from before the device joined is reported only once every member has answered (`history/arrival.rs`, `repair.rs`).

**Attempt.** None yet.

**Test.** `test_new_device_gets_later_blobs_while_a_member_sleeps` in `regressions/tests/test_stalled_delivery.py`, an expected failure.
