# 12.1 A restored device reads its original's backlog from the start at every connection

Open.

**Found by** a model that tested the clients.

**Symptom.** After 10 syncs of 10 s and 48.7 MB, 0 of 8,001 blobs were in the inbox.

**Cause**, read from the source. A copy never acks the old mailbox and has no position in it, so it moves on only when one subscription reaches the end (`reader/subscription.rs`).

**Attempt.** None yet.

**Test.** `test_restored_device_continues_its_backlog_in_the_next_sync` in `regressions/tests/test_short_syncs.py`, an expected failure.
