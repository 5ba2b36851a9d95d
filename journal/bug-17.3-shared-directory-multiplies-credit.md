# 17.3 Idle processes on one directory multiply its use of credit

Open.

**Found by** a model that tested the gateway and the notifier.

**Symptom.** 32 MiB of tokens did not pay for 20 MiB.

**Cause**, read from the source. Every connected process uploads the unconfirmed copies (`outbox/uploads.rs`).

**Attempt.** None yet.

**Test.** `test_idle_processes_of_a_directory_use_no_credit` in `regressions/tests/test_wake_ups_and_credits.py`, an expected failure.
