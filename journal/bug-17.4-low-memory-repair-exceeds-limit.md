# 17.4 A low-memory sync exceeds 15 MiB while it serves repairs

Open.

**Found by** a model that tested the clients.

**Symptom.** With 15 requesters it needed 22 to 24 MiB.

**Cause**, read from the source. A message is loaded for every requester at once (`transfers.rs`).

**Attempt.** None yet.

**Test.** `test_low_memory_sync_serves_repairs_within_15_mib` in `regressions/tests/test_client_limits.py`, an expected failure.
