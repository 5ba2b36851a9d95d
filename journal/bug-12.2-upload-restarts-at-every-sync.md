# 12.2 An upload or a repair that needs several short syncs starts again each time

Open.

**Found by** a model that tested the clients.

**Symptom.** A blob of 900 kB was still queued after 6 syncs and 3.3 MB.

**Cause**, read from the source. The outbox stores its progress in steps of 1,024 cells and a transfer stores none. Both rely on tombstones, which expire (`outbox/uploads.rs`, `transfers.rs`).

**Attempt.** None yet.

**Test.** `test_upload_continues_in_the_next_sync` in `regressions/tests/test_short_syncs.py`, an expected failure.
