# 20.312 A restored device that has synced duplicates a blob of its original

Open.

**Found by** a model that tested the devices.

**Symptom.** Back up, send with a key, restore, sync, and repeat that send. The peer gets the blob twice, under two senders.

**Cause.** Only the original stores the key, and the copy signs under its new ID.

**Attempt.** The copy recognized its original's delivered record by key and bytes, and sent nothing. That was undone, because it dropped a new blob without a report:
an app whose restored counter yields an old key can send old bytes that must follow the original's later blobs. The device cannot tell that send from a repetition.
The attempt also missed records that had not arrived, that a member had not acknowledged, or that followed a gap.

**Test.** `test_restored_device_that_has_synced_repeats_a_key`, an expected failure. The test after it guards against the attempt's loss.
