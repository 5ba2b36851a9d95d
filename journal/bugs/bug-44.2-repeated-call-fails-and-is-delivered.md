# 44.2 A tab's keyed send fails with `storageFull`, and is delivered

**Found by** seed 9109 of the [load of tabs and Node devices](../decisions/one-storage.md#load).

**Symptom.** A `sendBatch` with keys failed with a plain `storageFull`, and the peer got all its blobs. An app that then sent them under new keys would double them.

**Cause**, inferred from the faults at that time. The leading tab had committed the call and closed before its answer. The next leader got the call again, and its commit failed at the quota.

**Fix.** The error of a call that an earlier leader has had says that the call may have been committed. Its kind stays, so a repetition with the same key is still the remedy.

**Test.** `the error of a repeated call says that it may have been committed`.
