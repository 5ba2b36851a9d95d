# 16.6 An idle cluster keeps moving shards, or `status --wait` never returns

Open.

**Found by** a model that tested the store and replication.

**Symptom.** A cluster at 71% moved shards back and forth. Another was healthy with planned moves that never started.

**Cause**, read from the source. The planner assumes that all shards have one size (`planner/fullness.rs`), and `status` plans as if no node were full (`status.rs`).

**Attempt.** None yet.

**Test.** `test_status_wait_returns_on_an_idle_healthy_cluster` in `regressions/tests/test_planner.py`, an expected failure.
