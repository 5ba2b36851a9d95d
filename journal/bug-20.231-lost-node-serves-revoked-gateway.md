# 20.231 A lost node that returns serves a revoked gateway

Open.

**Found by** a model that tested the relay. It is a gap in the attempt at 18.4.

**Symptom.** A node is down and declared lost. `remove-gateway` and all steps of `rotate-token` succeed. The node returns, the removed gateway starts, and a device with the revoked token gets `sent`.

**Cause.** `verify` skips lost nodes. Only the operator's commands distribute `directory-record.toml`, which lists the revoked certificates. A node that rejoins does not fetch it.

**Workaround.** Run `sorrel cluster status` after the node has returned. It gives the file to every node that answers.

**Attempt.** None. A node would have to fetch the record from its peers before it serves a gateway. Nodes may not send that request to each other, and peers on 0.2.0 do not know it.

**Test.** `test_lost_node_that_returns_refuses_a_revoked_gateway` in `regressions/tests/test_security.py` is an expected failure.
