# 20.93 The unavailable shard of one peer's mailbox delays the statuses of a starting device

Fixed, except that the device is not `synced`.

**Found by** a model that fixed 13.4.

**Symptom.** The device received its blobs. It was not `synced`, and uploaded no blob, status, repair request or record to any member until that shard was back.

**Cause.** Its markers are in that mailbox, and only they show that it is not a backup from before its original's last sends.

**Fix.** Once the read of the markers has failed, the device does what a detected copy could do too. It uploads its copies. After its own mailbox has caught up, it also sends interim statuses with its acknowledgments and repair requests, and uploads the requested records that it has.
It never says that it lacks a record or that it has named every head, and it reports no loss. Its blobs become `sent` only after that read.

**Cost.** A backup that starts during such an outage can leave a token or a marker, so that its running original takes a new ID too.

**Still open.** `synced`. With the same own mailbox, the device may be the original, or a snapshot whose original has sent a blob and ended before its next token. That snapshot would be falsely `synced`, so the device waits.
One more stored fact would tell them apart: a token in the own mailbox that each `sent` waits for. That is a second write per send, and makes `sent` depend on a second shard in a pair.
A flag that a clean close sets would need it only once per process, but would not help after a kill. Neither was built, because the wait ends with the outage, during which no blob of this device becomes `sent` anyway.

**Tests.** `device/marker_tests.rs`. `test_device_is_synced_while_the_shard_of_its_peer_is_unavailable` in `regressions/tests/test_stalled_delivery.py` is an expected failure.
