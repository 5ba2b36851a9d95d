# 20.63 Short syncs fail on a gateway that reaches only some nodes, although another reaches all

**Found by** a model that tested the fixes of groups 7 and 14. It is a remainder of 14.1.

**Symptom.** Half of the `send` commands timed out. With those gateways killed, none did. Nothing was lost.

**Cause.** A gateway closes a failing connection only at an age of 20 s, and delays no handshake while it reaches half of the shards. A minority's delay of 6 s is shorter than the
10 s after which a device tries its third gateway.

**Fix.** A redirect to three replicas of which none has been reachable for 3 s shows that the gateway is cut off, more likely than that they are all dead. The gateway closes that device's connection from an age of 1 s on.
If it also reaches at most half of the nodes, it counts as a minority. A minority's delay is 10 s, and a device starts its handshakes after 0, 5, 7.5 and 8.75 s.

A first version left the device unchanged and delayed by 17 s. That exceeds the 15 s of `recv`, which would always have failed while all gateways are minorities. It also closed connections after 70 ms of silence, which overloaded nodes reach.

**Cost.** While all gateways are minorities, as when most nodes are dead, a connection takes 10 s instead of 6 s. The devices of a shard without any live replica reconnect repeatedly, at most 200 a second per thread.
A device tries four gateways per attempt, so beside more than three minorities (one, for a device on 0.2.0) it can need another attempt.

**Test.** `test_send_succeeds_beside_gateways_that_reach_some_nodes` in `regressions/`, and `reachability::closes_a_young_connection_*` in `sorrel-gateway`.
