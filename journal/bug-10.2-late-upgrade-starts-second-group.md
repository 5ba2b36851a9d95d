# 10.2 A device of 0.1.0 that upgrades after relay data loss silently starts a second group

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** Both sides reported `sent`, and neither got the other's blobs or a report.

**Cause**, read from the source. The winning first entry is not stored, so the replay neither claims nor compares the first slot (`replay.rs`, `import.rs`).

**Attempt.** None yet.

**Test.** `test_device_that_upgrades_after_relay_data_loss_stays_in_its_group` in `regressions/tests/test_upgrade.py`, an expected failure.
