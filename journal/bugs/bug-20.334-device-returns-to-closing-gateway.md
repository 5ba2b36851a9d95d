# 20.334 A device returns to the gateway that has just sent it away

**Found by** CI, in `test_send_succeeds_beside_gateways_that_reach_some_nodes`.

**Symptom.** One `send` of 32 timed out beside a gateway that reached four nodes of seven.

**Cause.** Read from the source, since that run left no log: each attempt began at a random gateway, so a device could select the same one until its backoff exceeded the timeout.

**Fix.** After a gateway has closed its connection for that reason, the device begins at another.

**Cost.** None. The addresses of one name are still tried in random order.

**Test.** That test, which failed only by chance, and `selects_every_gateway_but_the_one_that_has_closed_the_connection`.
