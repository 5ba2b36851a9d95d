# 51.6 A backup's repetition of a keyed replacement of 0.4.0 is a second `Blob`

**Found by** a model that tried to break the fix of 30.2, which has caused it.

**Symptom.** A device of 0.4.0 sends a snapshot with a key and `replaces`. After the upgrade its backup repeats that call, and members get the snapshot twice.

**Cause.** The salt now covers `replaces`.

**Fix.** Open, after a failed attempt. In "Tell the app of a repetition whose first blob is deleted", a backup of 0.4.0 signed the old salt as an alias if all that it replaced preceded the backup. That passed this test, and lost notes ([58.2](bug-58.2-alias-matches-other-replaces.md)), so it is undone.

The old hash does not say what the first blob replaced. Only its sender's queue does, until a deletion is signed, and that deletion does not name the new blob. So the backup and the members see the same if the original has made this call, or one with other `replaces`. A snapshot that arrives twice is the smaller harm.

**Test.** `test_keyed_replacement_of_release_0_4_0_is_not_doubled_by_a_backup`, an expected failure.
