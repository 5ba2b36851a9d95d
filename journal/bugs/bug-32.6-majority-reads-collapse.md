# 32.6 The majority reads of subscriptions collapse

**Found by** a model that slowed the threads of 0.4.0 down.

**Symptom.** 1,000 devices with large mailboxes woke while the only majority had a stale replica. Pushes fell from 20,000 cells/s to as few as 1,200, and devices with empty mailboxes needed 17 to 28 s to sync.

**Cause.** That of [32.4](bug-32.4-pulls-restart-without-progress.md). Up to 8,192 reads each failed after 3 s and started again, whatever the peer completed. Its queue grew for as long as the run lasted.

**Fix.** [The same](../decisions/request-checks.md). The first step of a read only compares summaries, which needs no queue. Bulk steps go to the oldest read, and an ended subscription cancels its steps at the peer.

With a pause of 45 s and threads half as fast, the empty mailboxes synced in 1.2 s. With only the first fix of 23.300 they took 18.5 s (one run each, on a busy machine).

**Cost.** A read of a mailbox that differs may take one more round trip.

**Test.** `majority_reads_on_slow_threads_all_end_and_delay_no_empty_mailbox` and `peer_drops_the_steps_of_subscriptions_that_have_ended` in `sorrel-relay`, and `benchmarks/slow-threads reads`.
