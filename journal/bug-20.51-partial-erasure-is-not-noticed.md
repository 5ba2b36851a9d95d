# 20.51 After most of the relay's disks are erased, a device can be `synced` without sent blobs

Open.

**Found by** a model that tested the fixes of group 9.

**Symptom.** A phone added a tablet and got `sent` for 5 blobs while a laptop slept. After 5 of 6 nodes were erased, `recv` succeeded without the blobs on 14 to 24
of 56 such laptops. Unless the roster log has forked, they arrive once the phone is online. 0.2.0 has the same fault.

**Cause**, read from the source. A token in the checkpoint counts as proof that the relay has lost nothing (`sorrel-sync/src/reader.rs`), but the next epoch's mailbox and the
entry's slot are in other shards. The simulator exempts every partial loss (`has_partial_relay_loss`).

**Attempt.** None. The fix of 9.1 covers only a loss that includes the checkpoint. A device has no evidence about a shard to which it has never written, so the
relay would probably have to report the loss.

**Test.** `test_device_is_not_falsely_synced_after_most_disks_are_erased` in `regressions/tests/test_undetected_data_loss.py`, an expected failure.
