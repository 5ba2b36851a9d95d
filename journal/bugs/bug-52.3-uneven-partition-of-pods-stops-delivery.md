# 52.3 With pods, an uneven partition stops delivery from shards that have a majority

**Found by** a model that tested the fix of [45.3](bug-45.3-partition-leaves-sends-unconfirmed.md). 0.4.0 has it.

**Symptom.** One side of a partition had one node of the gateway's pod, and five of the other pod. The gateway reached both sides, but 2 to 7 of 24 devices had no subscription.

**Cause.** A node redirects a subscription to the counterparts of its replicas. Those were up, but on the wrong side, and the gateway tried only the nodes that a redirect had named.

**Fix.** Once those are used up, the gateway draws other responsive nodes, within its six attempts. One that cannot reach the counterparts opens its own tunnels, which serve the device's next attempt.

**Cost.** A subscription to a shard without any majority visits up to six nodes instead of four. In a large pod with few nodes on the right side, a device needs several attempts to draw one twice.

**Test.** `test_delivery_continues_while_two_pods_are_split_unevenly` in `regressions/`, and `ends_a_redirect_loop` in `sorrel-gateway`.
