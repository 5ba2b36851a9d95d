# 9.1 A device without a token in its epoch is `synced` without sent blobs after the relay lost data

Open.

**Found by** a model that tested recorded histories.

**Symptom.** A laptop was killed just after a roster change. After all disks were erased, `recv` succeeded with 0 of 5 sent blobs in 13 of 18 groups.

**Cause**, read from the source. Only a missing token shows that a mailbox was lost, and this device never had one there (`sorrel-sync/src/reader.rs`).

**Attempt.** None yet.

**Test.** `test_device_without_a_token_in_its_epoch_is_not_falsely_synced` in `regressions/tests/test_relay_data_loss.py`, an expected failure.
