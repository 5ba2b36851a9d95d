# 54.3 After relay data loss, a deletion by a device that was once restored hides its later blobs

**Found by** a model that tested the fix of 49.4 on real processes. The fix of 30.3 has caused it.

**Symptom.** While any member is dormant, a connected one gets none of that device's blobs behind the deletion.

**Cause.** `find_quarantined_gap` defers no gap of an author that is or has a copy, even if no blob is repeated.

**Fix.** Such a gap is deferred like any other. While one is, a blob stays an orphan if a quarantined deletion lists its payload hash for another record that the device lacks.
Checking only the waiting blobs at the deferral would miss a repetition that arrives later.

**Cost.** While a gap is deferred, each process keeps 16 bytes per listed record that the device lacks, and reads the quarantine again after another process has committed.

**Test.** `test_deletions_of_restored_authors.py`, and `deletion_of_a_restored_author_delays_only_a_repetition` in the simulator's tests.
