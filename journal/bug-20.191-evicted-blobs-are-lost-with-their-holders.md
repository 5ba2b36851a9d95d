# 20.191 Evicted blobs are lost with their last holder

Open.

**Found by** a model that compared the documents' caveats with the known issues.

**Symptom.** A laptop sleeps until its copies are evicted. Both holders are destroyed, and it gets a loss report instead of the blobs. Restores from older backups and forced removals do the same.
So does a `leave` that has counted a holder which was destroyed after its last answer.

**Cause.** After an eviction only the holders have the blob.

**Attempt.** The last holder deposits the copies again once it has noticed that the others are gone ([custody](custody.md)). That covers holders that fail weeks apart, within the quota.
For holders that fail together no fix exists: the relay must evict, and then no copy is left. A third required holder would only move the limit, and end eviction in groups of three.

**Test.** `test_evicted_blobs_outlast_both_holders` in `regressions/tests/test_loss_reports.py`, an expected failure.
