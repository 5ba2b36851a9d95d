# 20.9 A mailbox above twice a lowered `mailbox_quota` is never evicted

Open.

**Found by** a model that tested recorded histories.

**Symptom.** After the quota went from 64 to 4 MiB, a dormant mailbox of 12 MiB kept its group's sends refused.

**Cause**, read from the source. A release waits for a confirmed status in that mailbox, and the relay refuses that reserved write above twice the current quota (`custody/releases.rs`, `context/space.rs`).

**Attempt.** None yet.

**Test.** `test_mailbox_far_above_a_lowered_quota_is_evicted` in `regressions/tests/test_stalled_delivery.py`, an expected failure.
