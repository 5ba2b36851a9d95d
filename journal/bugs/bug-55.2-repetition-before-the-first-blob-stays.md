# 55.2 A deleted message stays if its repetition has overtaken the first blob

**Found by** a model that checked the argument for the remainder of 30.15.

**Symptom.** A device applies the repetition, then the first blob as its `Duplicate`, then the deletion. Even a later read gives the repetition as a `Blob`.

**Cause.** `accept_deletion` indexes a listed blob only if it is not applied.

**Fix.** A deletion looks up the hash of each listed blob, applied or not. So [a deletion of either blob ends both](../decisions/repetitions-of-deleted-blobs.md#telling-the-app).

**Cost.** One more lookup for each listed blob. An app that deletes only a `Duplicate` now hides the first blob on every device, where it did so only on some.

**A second cause.** A deletion listed no alias. So if it listed only a record that has one, a device that had never had that record's bytes kept the other blob. It now has each alias hash, in a run without entries, which 0.4.0 ignores. A prune keeps that hash instead of the alias's salt. That costs about 100 bytes per deleted blob with an alias. The hash is gone if 0.4.0 has pruned the record, and then no device ends the other blob.

**Test.** `test_repetition_before_first_blob.py`, and `repetitions::deletion_of_either_blob_ends_both_also_after_a_prune`.
