# 35.7 An exit waits for silent name servers

**Found by** a model that replayed public bug reports on 0.3.0. The other parts of 35.7 have their own entries.

**Symptom.** With one node down and the name servers silent, a gateway exited 19 s after SIGTERM, which exceeds its documented time.

**Cause.** Name lookups run on Tokio's blocking threads, and dropping a runtime waits for those.

**Fix.** Nodes, gateways, the notifier and `sorrel cluster` end through `run_main_future`, which waits 0.5 s for such tasks. The client's runtime already did not wait.

**Cost.** None. The other blocking tasks are atomic file writes.

**Test.** `regressions/tests/test_exit_times.py`.
