# 20.93 The unavailable shard of one peer's mailbox delays the statuses of a starting device

Open.

**Found by** a model that fixed 13.4.

**Symptom.** The device receives its blobs. It is not `synced`, and uploads no status, repair request or answer to any member until that shard is back.

**Cause.** Its markers are in that mailbox, and only they show that it is not a backup from before its original's last sends.

**Partial fix.** It used to upload no blob either. It now uploads its copies to the other members once the read of the markers has failed, because a detected copy would upload the same
records. They become `sent` only after that read. A backup that starts during such an outage can leave a marker, so that its running original takes a new ID too.

**Attempt.** None was built for the rest. With the same own mailbox, the device may be the original, or a backup whose original has sent a blob and ended before its next token. That
backup would be falsely `synced`, and would answer that it lacks the blob. Telling them apart takes a confirmed write to a second shard before each `sent`, which devices of 0.2.0 have not made.

**Test.** `test_device_is_synced_while_the_shard_of_its_peer_is_unavailable` in `regressions/tests/test_stalled_delivery.py`, an expected failure. For the partial fix, `device/marker_tests.rs`.
