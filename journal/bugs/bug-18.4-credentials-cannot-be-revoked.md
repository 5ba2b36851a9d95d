# 18.4 Certificates and relay keys cannot be revoked

Open.

**Found by** a model that read the project's own records.

**Symptom.** A removed gateway that started again, or resumed after a pause, confirmed sends for the old URL. So does a listed one that starts with an old `config.toml`.

**Cause.** Nodes and devices accepted every certificate of the cluster's authority, for good. Only a gateway checks the access token.

**Attempt.** `rotate-token verify` now revokes the certificates of removed gateways on every node, which closes their links. That costs one file per node,
and `verify` then needs every node that is not declared lost. The certificate of a gateway that 0.2.0 has removed is not recorded. The rest needs new features:

| Remainder | Needs |
|---|---|
| Until it gets the URL of a [root rotation](../decisions/root-rotation.md), a device trusts a stolen gateway certificate, and a relay key that has leaked. | A signed revocation list that devices fetch. Its thief can withhold it unless it expires, and devices must work with a clock that is years wrong. |
| Above 4 million revocations, the oldest revoked wake ticket works until it expires. | Revocations that the notifier reads from disk. |
| A listed gateway accepts the tokens of its file. `status` names it. | Tokens that the nodes distribute, so that a gateway admits no device before it has asked one. |

**Test.** In `regressions/tests/test_security.py`, `test_removed_gateway_does_not_serve_a_revoked_token` passes, and
`test_listed_gateway_with_an_old_file_does_not_serve_a_revoked_token` is an expected failure.
