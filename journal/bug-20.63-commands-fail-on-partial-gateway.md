# 20.63 Short syncs fail on a gateway that reaches only some nodes, although another reaches all

Open.

**Found by** a model that tested the fixes of groups 7 and 14. It is a remainder of 14.1.

**Symptom.** Half of the `send` commands timed out. With those gateways killed, none did. Nothing was lost.

**Cause**, read from the source. A gateway closes a failing connection only at an age of 20 s, and delays no handshake while it reaches half of the shards. A minority's delay of 6 s is shorter than the
10 s after which a device tries its third gateway.

**Attempt.** None yet.

**Test.** `test_send_succeeds_beside_gateways_that_reach_one_node` in `regressions/tests/test_partial_gateways.py`, expected to fail.
