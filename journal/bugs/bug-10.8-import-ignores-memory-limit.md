# 10.8 The import from 0.1.0 ignores the low-memory limit

**Found by** a model that tested devices and their upgrade.

**Symptom.** A low-memory sync with three blobs of 16 MiB in its old mailbox needed far more than 15 MiB.

**Cause.** The backlog of version 1 was assembled without `max_blob_bytes` (`import/backlog.rs`), and the conversion copied the blob of each orphan.

**Fix.** A process stores the cells and applies the roster. If a blob exceeds its limit, it is `waiting` and leaves the rest of the import to a process with a higher one. An orphan's blob stays in its table.

**Cost.** Until that process has run, the device neither sends nor delivers its smaller blobs.

**Test.** `leaves_backlog_with_oversized_blob_to_process_with_higher_limit` in `import/tests.rs`; `test_low_memory_import_stays_within_15_mib` in `regressions/tests/test_upgrade.py`.
