# 55.3 With pods, a gateway does not serve the side of a partition that has no node of its pod

**Found by** a model that tested the fix of 52.3 on real processes.

**Symptom.** Half of the sends stayed unconfirmed, although their shards had a majority and the gateway reached every node. Its `/health` was 200.

**Cause.** A gateway links to the nodes of one pod.

**Fix.** While three rounds of probes show mailboxes that its pod cannot serve, a gateway also links to a random other pod. A request goes to one of those *fallback nodes* after two of its own have failed.
If requests still fail after 15 s, it draws another pod. The fallback nodes get no first attempt and no probe, and count for no threshold, so the healthy shards keep their routes, and the links close when the probes succeed again.

| Rejected on paper | Why |
|---|---|
| Send the devices to a gateway of the other pod | If the partition is between two pods, no gateway serves all of a blob's mailboxes. |
| Add that pod to the gateway's list | Half of the channels would change their coordinator with each draw, also while a pod is simply down. |

**Cost.** While a shard has no majority anywhere, each gateway of a cluster with pods has twice the links, and opens new ones every 15 s. A shard that probes rarely hit, under about 2% of the mailboxes, may not start the search.

**Tests.** `test_partition_between_pods.py`, and the unit tests of `fallback_pod.rs` and `router/nodes.rs` in `sorrel-gateway`.
