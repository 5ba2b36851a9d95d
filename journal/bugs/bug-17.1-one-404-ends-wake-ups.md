# 17.1 One 404 from the push service ends a device's wake-ups

**Found by** a model that tested the gateway and the notifier.

**Symptom.** 6 of 6 phones got no further push, also after they registered again.

**Cause.** The notifier reports its temporary block as `InvalidTicket`, so senders delete the ticket, and registering the same endpoint sends nothing (`wake_ups.rs`).

**Fix.** A Web Push 404 is retried like any failure, and only the sixth blocks the endpoint for an hour. During a block the notifier answers
`InvalidEndpoint`, for which no sender, of 0.2.0 either, deletes the ticket.

**Cost.** An endpoint that is really gone gets one push an hour, or six for 404, while blobs are sent to it and until its ticket expires.

**Test.** `blocks_an_endpoint_only_after_six_not_found_results` in `sorrel-notifier`, and `test_one_404_does_not_end_wake_ups` in `regressions/tests`.
