# 21.201 A backup of 0.3.0 duplicated a blob that its original had sent after the upgrade

**Found by** a model that tested the fix of [20.312](bug-20.312-repeated-key-is-duplicated-after-restore.md), before its release.

**Symptom.** The backup repeated the key before its first sync, and the peer got two `Blob` entries. Under 0.3.0 it got one.

**Cause.** Until its first drain, an upgraded directory uses the salt of 0.3.0, and the original had used the new one. Either salt serves only one of the two cases, which was first taken for a limit.

**Fix.** The backup can compute both. It signs the old salt, and adds the new one to the record's trailer as a signed *alias*, which holders store and forward. Recipients index the record by that.

**Cost.** 83 bytes in the messages of those few records. A device keeps each alias in its own entry, and in memory. The first fix kept at most 4,096 per author in one value, so later repetitions were still `Blob` entries.
Such a message has its own cell IDs, because an original on 0.3.0 may have uploaded the same record in fewer cells. A holder that got the record from that original cannot release the backup's cells.

**Test.** `test_old_backup_repeats_keys_that_its_original_used_after_the_upgrade`.
