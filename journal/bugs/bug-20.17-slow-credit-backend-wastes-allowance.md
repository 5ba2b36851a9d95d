# 20.17 A credit backend that answers after more than 10 s uses up the allowance, and nothing is sent

**Found by** a model that tested the operator's tools.

**Symptom.** 12 of 12 tokens were issued and none stored.

**Cause.** After 10 s an open call no longer counts as pending work, so the process exits with the blinding state (`driver/refill.rs`).

**Fix.** `wait_until_sent` reports `no_credit` only without a credit source, or after it has failed. `sync_once`, `flush` and `device send` wait for that call within their limits.

**Cost.** Beside a backend that hangs, those calls take their whole time limit, at most 2 minutes. A call that outlasts the limit still loses its tokens.

**Test.** `test_send_waits_for_a_slow_credit_backend` and `test_receiver_keeps_the_tokens_of_a_slow_credit_backend` in `regressions/tests`.
