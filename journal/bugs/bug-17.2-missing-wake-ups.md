# 17.2 No wake-up follows a refusal above the watermark, or a notifier's restart

**Found by** a model that tested the gateway and the notifier.

**Symptom.** An offline phone got no push in 60 s.

**Cause.** Only `MailboxQuota` counts as a full mailbox (`components/wake_ups.rs`), and a stopping notifier drops the pushes that the rate limit delays (`scheduler.rs`).

**Fix.** `RelayFull` counts as a full mailbox. A notifier that stops sends every delayed push at once.

**Cost.** At a stop, one push per endpoint may exceed the rate or precede its `Retry-After`. A notifier that is killed still loses its queue; the sender
repeats the request after 5 minutes.

**Test.** `wakes_a_device_whose_mailbox_is_limited_by_the_watermark` in `sorrel-simulator`, `flush_starts_pushes_that_the_rate_limit_or_a_retry_delays` in
`sorrel-notifier`, and `test_refusal_above_the_watermark_wakes_the_recipient` in `regressions/tests`.
