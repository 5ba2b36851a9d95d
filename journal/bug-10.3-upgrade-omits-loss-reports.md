# 10.3 Blobs that 0.1.0 had voided or pruned get no loss report

Open.

**Found by** a model that tested devices and their upgrade.

**Symptom.** Members were `synced` with 0 of 5 sent blobs and no report.

**Cause**, read from the source. The conversion treats skipped history as received (`import/conversion.rs`).

**Attempt.** None yet.

**Test.** `test_blobs_that_a_removal_has_voided_are_reported_as_lost` in `regressions/tests/test_upgrade.py`, an expected failure.
