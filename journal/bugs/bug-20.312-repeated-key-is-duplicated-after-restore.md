# 20.312 A restored device that has synced duplicates a blob of its original

**Found by** a model that tested the devices.

**Symptom.** Back up, send with a key, restore, sync, and repeat that send. The peer gets the blob twice, under two senders.

**Cause.** Only the original stores the key, and the copy signs under its new ID.

**Attempt.** The copy recognized its original's delivered record by key and bytes, and sent nothing. That was undone, because it dropped a new blob without a report:
an app whose restored counter yields an old key can send old bytes that must follow the original's later blobs. The device cannot tell that send from a repetition.
The attempt also missed records that had not arrived, that a member had not acknowledged, or that followed a gap.

**Fix.** Both records have one payload hash, and each recipient [marks the later one](../decisions/repeated-keys.md) as a `Duplicate`. That also covers a backup that has not synced and repeats only a later key.

**Test.** `test_repeated_key_after_restore.py`, and `device/send_tests.rs`.
