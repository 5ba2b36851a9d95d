# 10.8 The import from 0.1.0 ignores the low-memory limit

Open.

**Found by** a model that tested devices and their upgrade.

**Symptom.** A low-memory sync with three blobs of 16 MiB in its old mailbox needed far more than 15 MiB.

**Cause**, read from the source. The backlog of version 1 is assembled without `max_blob_bytes` (`import/backlog.rs`).

**Attempt.** None yet.

**Test.** `test_low_memory_import_stays_within_15_mib` in `regressions/tests/test_upgrade.py`, an expected failure.
