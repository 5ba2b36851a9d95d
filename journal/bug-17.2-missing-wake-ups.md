# 17.2 No wake-up follows a refusal above the watermark, or a notifier's restart

Open.

**Found by** a model that tested the gateway and the notifier.

**Symptom.** An offline phone got no push in 60 s.

**Cause**, read from the source. Only `MailboxQuota` counts as a full mailbox (`components/wake_ups.rs`), and a stopping notifier drops the pushes that the rate limit delays (`scheduler.rs`).

**Attempt.** None yet.

**Test.** `test_refusal_above_the_watermark_wakes_the_recipient` in `regressions/tests/test_wake_ups_and_credits.py`, an expected failure.
