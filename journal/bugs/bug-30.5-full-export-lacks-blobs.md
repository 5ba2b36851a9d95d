# 30.5 A full export and the documented cleanup delete the only copy

**Found by** a model that followed the leads of other tests.

**Symptom.** A restored phone exports with `--full`, and the user removes the older segments. The notes from after the backup were only there.

**Cause.** The guide's only condition was that the app prunes nothing.

**Fix.** The last segment has `is_complete`, which is the guide's condition now. It is false with a pruned, missing, deferred or lost blob, with an unsent deletion, and before the process has been `synced`, since only a drain reveals a snapshot. It is always false on a copy, whose original may have exported blobs that it never sent. The command also requires that no other cursor is in the directory.

**Cost.** `export --full` first syncs, for up to 10 s.

**Test.** `test_full_export_says_whether_older_segments_are_needless`.
