# 20.17 A credit backend that answers after more than 10 s uses up the allowance, and nothing is sent

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** 12 of 12 tokens were issued and none stored.

**Cause**, read from the source. After 10 s an open call no longer counts as pending work, so the process exits with the blinding state (`driver/refill.rs`).

**Attempt.** None yet.

**Test.** `test_send_waits_for_a_slow_credit_backend` in `regressions/tests/test_wake_ups_and_credits.py`, an expected failure.
