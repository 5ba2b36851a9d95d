# 20.93 The unavailable shard of one peer's mailbox delays all uploads of a starting device

Open.

**Found by** a model that fixed 13.4.

**Symptom.** The device receives its blobs. It is not `synced`, and uploads no blob, status or repair request to any member until that shard is back.

**Cause.** Its markers are in that mailbox, and only they show that it is not a backup from before its original's last sends.

**Attempt.** None. Such a backup would answer for its original that it lacks those blobs, which causes a false loss report. No blob could become `sent` meanwhile anyway.

**Test.** `test_device_is_synced_while_the_shard_of_its_peer_is_unavailable` in `regressions/tests/test_stalled_delivery.py`, an expected failure.
