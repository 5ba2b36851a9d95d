# 10.6 A backup of 0.1.0 from before its first sync never rejoins

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** It had 0 of 5 blobs and no member after 45 s.

**Cause**, read from the source. It takes a new identity before it has a roster, and then reads the welcome slot of that identity instead of its first (`components/epochs.rs`, `membership.rs`).

**Attempt.** None yet.

**Test.** `test_backup_from_before_its_first_sync_rejoins` in `regressions/tests/test_upgrade.py`, an expected failure.
