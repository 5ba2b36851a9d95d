# 35.4 The chart's disruption budget allows an eviction that stops all sends

**Found by** two models, which reviewed outside contracts and replayed public bug reports.

**Symptom.** While one node filled a new volume, its pod was ready, so the budget allowed the eviction of a second one. No send was confirmed.

**Cause.** The readiness probe was `/ready`, which only says that the store is open. The budget counts ready pods.

**Fix.** A node's readiness probe is `/health`. Its Service publishes addresses that are not ready, so readiness affects only the budget.

**Cost.** A drain of Kubernetes machines waits until the volume is filled.

**Test.** `test_no_eviction_that_the_budget_allows_stops_sends` in `regressions/tests/test_helm_chart.py` applies the rendered probes and budget to real processes. No Kubernetes ran.
