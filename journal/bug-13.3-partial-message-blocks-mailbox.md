# 13.3 A partial blob or an unread repair answer fills a dormant mailbox, and the group's sends are refused

Open.

**Found by** a model that tested the device protocol.

**Symptom.** A note stayed queued for 150 s, although a second holder had every blob.

**Cause**, read from the source. Only complete copies are released (`custody/planner.rs`), and an answer counts as filling only once its last message is confirmed (`transfers.rs`).

**Attempt.** None yet.

**Test.** `test_partial_blob_is_evicted_from_a_dormant_mailbox` in `regressions/tests/test_stalled_delivery.py`, an expected failure.
