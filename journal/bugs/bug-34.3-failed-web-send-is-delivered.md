# 34.3 In the npm package, a failed send is delivered after a kill

**Found by** a model that reviewed the code against outside contracts.

**Symptom.** After one `EIO` of `fdatasync`, `send` failed with `storageFailed`. After a kill, the peer got that blob.

**Cause.** That of [20.203](bug-20.203-failed-send-is-delivered.md), whose fix only the native storage had.

**Fix.** There is [one storage](../decisions/one-storage.md). The host reports the errors of its buffered writes apart from those of the flush, so a failed flush is always an I/O error, and its frames are invalidated.
The native code now also reads the error number before the system calls of that invalidation.

**Cost.** One more write and flush after a failed commit.

**Tests.** Both of `test_failed_commits.py`, in Node too.
