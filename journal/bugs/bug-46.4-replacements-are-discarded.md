# 46.4 After one loss report, a restored device's replacements are discarded

**Found by** a model that tested the first fix of 24.200, which was never released.

**Symptom.** All versions stayed on every member.

**Cause.** With any lost range, each keyed blob that is not retained counted as a possible repetition.

**Fix.** That mechanism is gone; see [30.2](bug-30.2-replacement-is-a-duplicate.md).

**Test.** `test_restored_device_replaces_blobs_after_a_loss_report`.
