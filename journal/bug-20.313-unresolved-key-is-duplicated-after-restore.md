# 20.313 A restored device duplicates a blob of its original that it cannot report as delivered

Open.

**Found by** a model that fixed [20.312](bug-20.312-repeated-key-is-duplicated-after-restore.md).

**Symptom.** A copy with a new ID repeats a keyed send of its original, and the peers get the blob twice, under two senders. That happens if the copy has not received the original's record,
if a member has not acknowledged it, or if the copy has sent a new blob.

**Cause.** Only the original stores the key, and the record is not in the copy's outbox.

**Attempt.** 20.312 covers delivered blobs. Two extensions were designed, and not built:

- The copy extends its earlier ID's outbox through the record, and uploads it. That counts the original's records in `own_blob_count` while `read_own_blobs` omits them, which the notes app takes for a loss by pruning.
- The recipients drop the second record. That leaves a gap in its sender's `seq`.

**Test.** The cases `unreceived`, `unacknowledged` and `after_new_blob` of `test_restored_device_that_has_synced_repeats_a_key` are expected failures.
