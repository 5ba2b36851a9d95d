# 20.231 A lost node that returns serves a revoked gateway

**Found by** a model that tested the relay. It is a gap in the attempt at 18.4.

**Symptom.** A node is down and declared lost. `remove-gateway` and all steps of `rotate-token` succeed. The node returns, the removed gateway starts, and a device with the revoked token gets `sent`.

**Cause.** `verify` skips lost nodes. Only the operator's commands distribute `directory-record.toml`, which lists the revoked certificates. A node that rejoins does not fetch it.

**Fix.** A node fetches the record from the voters at its start, and when its incarnation or the voters change. It retries until all that are not lost have answered.
A node may send `MergeRecord` only with an empty record.

The first fix let the node accept gateways until a voter had answered, because no send may wait for the control plane. That reason was wrong: a lost or
empty node does not vote until the control group has registered it, and gateways use the other nodes. It now closes and refuses gateways' links from the
moment that its map shows it as lost, or names no group, until a voter has answered. It asks for its registration only afterwards, so a restart does not end the refusal.
Any other node took part in every revocation, and no longer delays gateways at its start.

**Cost.** One request per voter and trigger, and one per 30 s while a voter is down. A lost node learns that it is lost from the first peer that it reaches.
Before that it accepts gateways, but reaches no majority.

**Tests.** `test_lost_node_that_returns_refuses_a_revoked_gateway` in `regressions/tests/test_security.py`, and `test_revocations.py` beside it.
