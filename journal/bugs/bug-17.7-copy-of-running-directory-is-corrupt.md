# 17.7 A file-by-file copy of a running device's directory can be unusable

Open.

**Found by** a model that tested recorded histories.

**Symptom.** 24 of 72 copies were corrupt. The wrong answers of others were [20.299](bug-20.299-torn-copy-is-synced-with-a-gap.md).

**Cause**, read from the source. The database and its log are copied at different times.

**Attempt.** The fix of 4.1 discards a log that does not belong to the database, which leaves 1 unusable copy of 48. A checkpoint
during the copy of the database file itself still mixes two states. Opening that copy fails with a clear error.
The copying program itself can fail with a missing file, because a process replaces `device.instance-N` at its first write.

No opening can repair that copy: the pages that the checkpoint has added are in neither of its files. It would have to keep only the identity and continue as a restore, which would silently drop its queued blobs. That was not built.

**Test.** `test_copy_of_a_running_directory_is_usable` in `regressions/tests/test_client_limits.py`, an expected failure.
