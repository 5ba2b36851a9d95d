# 51.6 A backup's repetition of a keyed replacement of 0.4.0 is a second `Blob`

**Found by** a model that tried to break the fix of 30.2, which has caused it.

**Symptom.** A device of 0.4.0 sends a snapshot with a key and `replaces`. After the upgrade its backup repeats that call, and members get the snapshot twice.

**Cause.** The salt now covers `replaces`.

**Fix.** Open, after a failed attempt. In "Tell the app of a repetition whose first blob is deleted", a backup of 0.4.0 signed the old salt as an alias if all that it replaced preceded the backup. That passed this test, and lost notes ([58.2](bug-58.2-alias-matches-other-replaces.md)), so it is undone.

**Two executions.** A phone of 0.4.0 has version 1 and a backup. In the first execution it sends a key and bytes that replace version 1, and is destroyed while that replacement waits for its batch. In the second it sends them without `replaces`. Then all upgrade, and the backup sends them with `replaces`. Each remaining device has the same records in both, since only the phone's queue had the difference. The call is a repetition in the first, and a new version in the second.

No wait helps, because the phone is gone. A refusal would block that note for good, and a backup that has not synced cannot know when to refuse. One more stored fact would have to come from 0.4.0. If the call is a `Duplicate` in the second execution, a deletion of the first blob, which may still be on its way, leaves no version. So it is a second `Blob` in both, which loses nothing. Another model has tried to refute this argument, and could not.

**Test.** `test_keyed_replacement_of_release_0_4_0_is_not_doubled_by_a_backup`, an expected failure. `test_backup_of_release_0_4_0_repeats_a_deleted_blob_with_other_replaces` asserts the safest default.
