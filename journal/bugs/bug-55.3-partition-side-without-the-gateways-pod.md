# 55.3 With pods, a gateway does not serve the side of a partition that has no node of its pod

**Found by** a model that tested the fix of 52.3 on real processes.

**Symptom.** Half of the sends stayed unconfirmed, although their shards had a majority and the gateway reached every node. Its `/health` was 200.

**Cause.** A gateway links to the nodes of one pod.

**Fix.** Open. It would have to dial a replica in another pod once all its own nodes have failed.

**Test.** `test_partition_between_pods.py`, an expected failure.
