# 9.5 A forked roster is reported on one device only

Open.

**Found by** a model that tested devices and their upgrade.

**Symptom.** Four devices of five stayed `waiting` or `synced` without each other's blobs.

**Cause**, read from the source. `mark_forked` is local to the device whose replay loses the slot (`replay.rs`).

**Attempt.** None yet.

**Test.** `test_fork_is_reported_on_every_device_that_lacks_blobs` in `regressions/tests/test_relay_data_loss.py`, an expected failure.
