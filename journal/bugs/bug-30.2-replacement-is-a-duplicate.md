# 30.2 A restored device's replacement is a duplicate of the blob that it erases

**Found by** a model that tested deletion with restores. It is the same as 24.200.

**Symptom.** The app's key is the hash of its snapshot. A restored app sends that snapshot again, and names the kept IDs. Members get `Erased`, `Duplicate` and `Deletion`, and show no version.

**Cause.** A repetition was identified by key and bytes, and a deletion by record ID.

**Fix.** The salt also covers `replaces`. A record's ID covers its salt, so no blob repeats one that it replaces. This [replaces the first fix](../decisions/repetitions-of-deleted-blobs.md).

**Cost.** A copy that repeats a key and bytes with other `replaces`, or repeats a replacement that 0.4.0 has sent, gives a second `Blob`.

**Test.** `test_replacement_by_a_restored_device_keeps_a_version`, `deletions::repeated_send_of_a_copy_with_other_replaced_blobs_is_a_new_version`, and the rule "no version".
