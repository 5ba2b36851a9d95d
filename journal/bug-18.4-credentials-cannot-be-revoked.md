# 18.4 Certificates and relay keys cannot be revoked, so a removed gateway still serves a revoked token

Open.

**Found by** a model that read the project's own records.

**Symptom.** A removed gateway that starts again confirms sends for the old URL.

**Cause**, read from the source. Nodes and devices accept every certificate of the cluster's authority, for good.

**Attempt.** None yet.

**Test.** `test_removed_gateway_does_not_serve_a_revoked_token` in `regressions/tests/test_security.py`, an expected failure.
