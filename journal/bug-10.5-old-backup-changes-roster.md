# 10.5 A backup of 0.1.0 adds removed devices again, or leaves a large group

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** After more than 64 removals, removed devices were members again. With a long chain of adders, the backup skipped the first entry.

**Cause**, read from the source. The first entry names at most 64 removed devices and drops additions until it fits its slot, and a copy does not reject imported changes (`import/first_entry.rs`).

**Attempt.** None yet.

**Test.** `test_backup_adds_no_removed_device` in `regressions/tests/test_upgrade.py`, an expected failure.
