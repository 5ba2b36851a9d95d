# 20.161 The documented rotation hangs after a rebuild from an old backup

**Found by** a model that tested the operator's tools. The fix of 7.5 caused it.

**Symptom.** After `rotate-key start` and the first node's restart, `status --wait` did not return, so the devices stayed locked out.

**Cause.** The nodes that had not restarted yet still counted requests under a later key, which made the cluster unhealthy.

**Fix.** `status` samples only the nodes with the newest key.

**Cost.** From that restart until `activate`, `status` does not report that the devices are locked out.

**Test.** `test_documented_rotation_resumes_a_relay_from_an_old_backup` in `regressions/tests/test_health.py`.
