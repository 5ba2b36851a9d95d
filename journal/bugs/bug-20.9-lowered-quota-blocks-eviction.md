# 20.9 A mailbox above twice a lowered `mailbox_quota` was never evicted

**Found by** a model that tested recorded histories.

**Symptom.** After the quota went from 64 to 4 MiB, a dormant mailbox of 12 MiB kept its group's sends refused.

**Cause.** A release waits for a confirmed status in that mailbox, and the relay refused that reserved write above twice the current quota plus 256 cells.

**Fix.** The reserve of a larger mailbox begins at the size at which the node first finds it (`context/reserved_limits.rs`). A stored record of the highest quota was
rejected: a replaced node would not have it. Devices of 0.2.0 gain from the fix too.

**Cost.** One lookup per reserved write, and one entry in memory per such mailbox. Each restart of a node gives a mailbox above twice the quota 256 more cells.

**Test.** `mailbox_above_twice_the_quota_has_one_reserve`, and `test_mailbox_far_above_a_lowered_quota_is_evicted` on real processes.
