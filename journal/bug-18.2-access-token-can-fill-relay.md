# 18.2 Anyone with the access token can fill the relay, or use up the budget of a shared address

Open.

**Found by** a model that read the project's own records.

**Symptom.** A refused upload succeeds after a gateway restarts.

**Cause**, read from the source. Budgets are per gateway and in memory, the reserved one needs no credit, and nothing stored expires.

**Attempt.** None yet.

**Test.** `test_address_budget_outlasts_a_gateway_restart` in `regressions/tests/test_security.py`, an expected failure.
