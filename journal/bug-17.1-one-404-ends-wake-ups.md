# 17.1 One 404 from the push service ends a device's wake-ups

Open.

**Found by** a model that tested the gateway and the notifier.

**Symptom.** 6 of 6 phones got no further push, also after they registered again.

**Cause**, read from the source. The notifier reports its temporary block as `InvalidTicket`, so senders delete the ticket, and registering the same endpoint sends nothing (`wake_ups.rs`).

**Attempt.** None yet.

**Test.** `test_one_404_does_not_end_wake_ups` in `regressions/tests/test_wake_ups_and_credits.py`, an expected failure.
