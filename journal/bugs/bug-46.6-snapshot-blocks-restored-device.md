# 46.6 A restored device's snapshot blocks it for minutes

**Found by** a model that tested the first fix of 24.200, which was never released.

**Symptom.** Each replaced ID took 21 ms in one transaction, after 10,000 deleted blobs.

**Cause.** Each ID scanned all listed records for the blob's hash.

**Fix.** That mechanism is gone; see [30.2](bug-30.2-replacement-is-a-duplicate.md).

**Test.** `test_snapshot_of_a_restored_device_takes_no_time_per_deleted_blob`.
