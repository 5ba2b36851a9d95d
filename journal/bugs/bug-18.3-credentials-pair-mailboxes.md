# 18.3 With a node's credentials, or a gateway's timing, an operator can tell which mailboxes or addresses share a group

Open.

**Found by** a model that read the project's own records.

**Symptom.** A node's log pairs 67 to 71% of the mailboxes, a fresh store 29%, and a gateway's timing 24 to 37% of the addresses.

**Cause**, read from the source. A device uploads all copies of a blob together, and they have equal sizes.

**Attempt.** [Two merge schedules in over 20 variants](../decisions/run-boundaries.md) took the modeled aged store from 24% to under 5%, or 5.6% beside full mailboxes. They left a fresh store
at 22 to 38%, because group mates have equal cell counts however the files are arranged.

**Attempt against the log's order.** The cheapest change sorts the updates of each frame by mailbox (the commit "Try sorting each frame of the log by mailbox", reverted). `sorrel-sim audit-timing` ran
the reference mix with 4,000 devices at 1,000 sends/s, alternately without and with it, in debug builds at a load average above 100.

| | Mailboxes paired, three runs | CPU of the nodes, s |
|---|---|---|
| Arrival order | 62.1, 62.1, 61.9% | 18.2, 13.9, 16.7 |
| Sorted frames | 60.2, 59.3, 60.7% | 15.7, 14.4, 13.7 |

It gains two points, for two more copies of each record, whose cost is below the noise. A frame covers a few milliseconds, and the attack needs only that two appends are near each other. To hide that, a frame would have to cover seconds, and every confirmation would wait for it.

No change to the relay can remove the rest. A node must know which mailbox grows, by how much and when, in order to store and push the cells. So senders would have to make
the growth of two mailboxes independent: with padding cells at a secret rate per mailbox, and a separate random delay for each copy. That is cover traffic, a new
feature. It delays `sent` by the longest of those delays, fills dormant devices' quotas, and needs senders that stay connected, which a phone's background sync does not.

**Test.** `node_credentials_pair_at_most_5_percent_of_the_mailboxes` in `sorrel-audit/tests/audit.rs`, an expected failure.
