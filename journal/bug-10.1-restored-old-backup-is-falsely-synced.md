# 10.1 A restored backup of 0.1.0 is falsely `synced`

Open.

**Found by** a model that tested devices and their upgrade.

**Symptom.** It lacked 5 blobs that its original had taken, and its unforced `remove` made the loss permanent.

**Cause**, read from the source. The import accepts the heads of the backup's own stored statuses, which no member has confirmed since (`import/backlog.rs`).

**Attempt.** None yet.

**Test.** `test_restored_backup_is_not_falsely_synced` in `regressions/tests/test_upgrade.py`, an expected failure.
