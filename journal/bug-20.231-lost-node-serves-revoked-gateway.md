# 20.231 A lost node that returns serves a revoked gateway

**Found by** a model that tested the relay. It is a gap in the attempt at 18.4.

**Symptom.** A node is down and declared lost. `remove-gateway` and all steps of `rotate-token` succeed. The node returns, the removed gateway starts, and a device with the revoked token gets `sent`.

**Cause.** `verify` skips lost nodes. Only the operator's commands distribute `directory-record.toml`, which lists the revoked certificates. A node that rejoins does not fetch it.

**Fix.** A node fetches the record from the voters at its start, and when its incarnation or the voters change. It retries until all that are not lost have answered.
Gateways' links wait up to 1 s for the first attempt. A node may send `MergeRecord` only with an empty record.

**Cost.** One request per voter and trigger, and one per 30 s while a voter is down or runs 0.2.0. Until a voter answers, the node accepts the gateway, because no send may wait for the control plane.

**Test.** `test_lost_node_that_returns_refuses_a_revoked_gateway` in `regressions/tests/test_security.py`. A return without a restart has no test.
