# 32.7 A node never closes the link of a gateway that has died with output queued

**Found by** two models, of which one tested the relay and one reviewed its use of `epoll`.

**Symptom.** A gateway's machine lost power while 1 MiB of pushes waited for it. Every node kept the socket and its subscriptions until a restart.

**Cause.** A link with that much output is not read, and only a read closed a failed link. The queue never emptied, because a socket with unsent bytes accepts no more and reports no error.

**Fix.** One function marks a link as failed (`mark_failed` in `sorrel-node/src/links/table.rs`). The link then has no output and never pauses. A link whose queue exceeds 128 MiB fails too,
which bounds a gateway that stays connected and hardly reads. No cost.

**Test.** `link_with_unread_output_closes_after_a_reset_or_at_the_limit_of_its_queue` in `sorrel-node`, and `regressions/tests/test_lost_gateway.py`.
