# 48.1 A backlog above the free space stalls behind evicted blobs or a roster change

Open. It is the remainder of [31.3](bug-31.3-backlog-exceeds-free-space.md).

**Found by** the model that fixed that bug, from its design.

**Symptom.** A device's oldest blobs were evicted, and the newer ones in its mailbox exceed its free space. It gets no blob until it has room for the mailbox. Nothing is lost.

**Cause.** A device requests repair only once it is drained, and its portions stay orphans until the repair.

A second model showed another case, as 49.8. A pass reads only the oldest undrained mailbox, so after a roster change it misses the acknowledgments that would let it prune a portion (the limit of 20.333). That stalls even a pair whose phone was replaced.
A browser states no free space, so there only `maxDatabaseBytes` causes portions.

**Attempt.** None was built. A pass knows the lowest record of each stream in the mailbox, so it could request the range below that without a drain. It must then store no orphan, and the request must not count toward a loss report.

**Test.** `portions::receives_a_backlog_that_follows_evicted_blobs` and `receives_a_backlog_whose_author_was_replaced`, expected failures.
