# 18.4 Certificates and relay keys cannot be revoked

Fixed for gateways. Open for a device without the new URL.

**Found by** a model that read the project's own records.

**Symptom.** A removed gateway that started again, or resumed after a pause, confirmed sends for the old URL. So did a listed one that started with an old `config.toml`.

**Cause.** Nodes and devices accepted every certificate of the cluster's authority, for good. Only a gateway checks the access token.

**Fix.** `rotate-token verify` now revokes the certificates of removed gateways on every node, which closes their links. That costs one file per node,
and `verify` then needs every node that is not declared lost. The certificate of a gateway that 0.2.0 has removed is not recorded.

`verify` also gives the nodes the digests of the replaced tokens. A gateway asks for them with its node list, admits no device before the first answer, and then refuses those tokens whatever its file says. With no other token it is unhealthy.
A node that may have missed a revocation gives no such answer. The cost is that every `verify` needs those nodes, and that a starting gateway needs one control link. It dials four nodes at once for that.

The rest needs new features:

| Remainder | Needs |
|---|---|
| Until it gets the URL of a [root rotation](../decisions/root-rotation.md), a device trusts a stolen gateway certificate, and a relay key that has leaked. | A signed revocation list that devices fetch. Its thief can withhold it unless it expires, and devices must work with a clock that is years wrong. |
| Above 4 million revocations, the oldest revoked wake ticket works until it expires. | Revocations that the notifier reads from disk. |

**Tests.** `test_removed_gateway_does_not_serve_a_revoked_token` and `test_listed_gateway_with_an_old_file_does_not_serve_a_revoked_token` in `regressions/tests/test_security.py`.
`test_device_refuses_a_replaced_gateway_certificate` in `test_root_rotation.py` is an expected failure.
