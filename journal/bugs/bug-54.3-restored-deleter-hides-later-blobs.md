# 54.3 After relay data loss, a deletion by a device that was once restored hides its later blobs

**Found by** a model that tested the fix of 49.4 on real processes. The fix of 30.3 has caused it.

**Symptom.** While any member is dormant, a connected one gets none of that device's blobs behind the deletion.

**Cause.** `find_quarantined_gap` defers no gap of an author that is or has a copy, even if no blob is repeated.

**Fix.** Open. Only a blob that repeats one which a quarantined deletion lists needs to wait.

**Test.** `test_deletions_of_restored_authors.py`, an expected failure.
