# 47.6 In a total outage, the remaining node is healthy

**Found by** a model that tested the operator's tools.

**Symptom.** One node of three was down, and a second waited after a power loss, or had hung fsyncs. No send was confirmed. The third had `/health` 200 and all shards in `serving_shards`, so no alert paged.

**Cause.** It counted each partner that sent heartbeats, and a heartbeat did not say whether its sender votes.

**Fix.** A heartbeat lists the shared shards in which its sender does not vote, or all of them while its disk is stalled. The node's status counts no such partner. Which partners a node keeps is unchanged.

**Not changed.** A gateway's `/health` stays 200 while fsyncs hang on the majority's second node.

**Cost.** One byte per heartbeat, and up to two per shared shard while a node does not vote. It is part of version 4 of the links.

**Test.** `regressions/tests/test_majority_health.py`.
