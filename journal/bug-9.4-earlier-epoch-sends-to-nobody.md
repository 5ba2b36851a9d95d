# 9.4 After relay data loss, a removed device or a backup from an earlier epoch gets `sent` for blobs that reach nobody

Open.

**Found by** a model that tested recorded histories.

**Symptom.** Neither was told of the later epochs in 90 to 120 s.

**Cause**, read from the source. `replay_log` repeats seals and entries only for a peer that is known to be behind (`components/probes.rs`).

**Attempt.** None yet.

**Test.** `test_removed_device_gets_no_sent` in `regressions/tests/test_relay_data_loss.py`, an expected failure.
