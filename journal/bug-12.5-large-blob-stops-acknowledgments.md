# 12.5 One large blob stops all acknowledgments of a low-memory process

Open.

**Found by** a model that tested devices and their upgrade.

**Symptom.** 0 of 5 notes of another sender became `delivered`.

**Cause**, read from the source. `is_drained` gates all statuses (`components.rs`).

**Attempt.** None yet.

**Test.** `test_low_memory_sync_acknowledges_beside_a_large_blob` in `regressions/tests/test_short_syncs.py`, an expected failure.
