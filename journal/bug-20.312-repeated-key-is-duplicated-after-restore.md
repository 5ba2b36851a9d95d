# 20.312 A restored device that has synced duplicates a delivered blob of its original

**Found by** a model that tested the devices.

**Symptom.** Back up, send with a key, restore, sync, and repeat that send. The peer got the blob twice, under two senders.

**Cause.** Only the original stored the key, and the copy signed under its new ID.

**Fix.** The salt of a keyed send no longer depends on the parent. A copy indexes the records of its earlier IDs by payload hash, so one lookup finds the record with the same key and bytes.
If every member has acknowledged it, the send is a repeat. That ends with the copy's first new blob: a restored counter could then yield an old key and old bytes for a send that must follow that blob.

**Cost.** One signature check and one index entry for each record that a copy receives from an earlier ID.

**Tests.** `test_restored_device_that_has_synced_repeats_a_key[delivered]`, and `device::copy_tests` in `sorrel-sync`. [20.313](bug-20.313-unresolved-key-is-duplicated-after-restore.md) remains.
