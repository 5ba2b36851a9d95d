# Damage in one shard makes a node rejoin all of them

**Found by** models that tested the relay's core and its recovery.

**Symptom.** Beside a dead node, one flipped bit stopped 21 of 64 shards. A node whose reads failed drew over 280 incarnations in 150 s, and was never replaced.

**Cause.** A new incarnation was the only way to give up a vote, and nothing limited the repetitions.

**Fix.** The node isolates one shard while the store repairs it, and keeps its incarnation. If a whole run stays unreadable for 10 s, it stops. It cannot start while
reads fail, so it is replaced.

**Cost.** Each vote checks the lost ranges, which are normally none. If a replica is down and the lost cells cannot be verified by their summary, those mailboxes and that
shard's move wait until it returns or is declared lost.

**Test.** `damaged_index_page_stops_no_other_shard_and_heals_beside_a_dead_node`, `node_whose_reads_keep_failing_stops_and_is_replaced`.
