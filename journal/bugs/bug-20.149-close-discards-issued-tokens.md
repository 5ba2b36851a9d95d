# 20.149 A client that closes after `wait_until_sent` discards issued credit tokens

**Found by** a model that tested the clients.

**Symptom.** With a backend that answers in 0.5 s, 256 MiB of allowance paid for 18 MiB.

**Cause.** The last token paid for each blob, so `wait_until_sent` returned during the refill. `handover`, `remove` and `run` did not wait either.

**Fix.** `close` waits for a call that is under 10 s old. `wait_until_sent`, `wait_until_delivered`, `handover` and `remove` also give it their time limit.

**Cost.** Those calls take as long as the backend, once per refill.

**Test.** `credits::close_keeps_the_tokens_of_an_open_credit_call` and `wait_until_sent_waits_for_an_open_credit_call_within_its_time_limit`.
