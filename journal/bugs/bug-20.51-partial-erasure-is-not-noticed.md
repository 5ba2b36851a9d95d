# 20.51 After most of the relay's disks are erased, a device can be `synced` without sent blobs

**Found by** a model that tested the fixes of group 9.

**Symptom.** A phone added a tablet and got `sent` for 5 blobs while a laptop slept. After 5 of 6 nodes were erased, `recv` succeeded without the blobs on 14 to 24
of 56 such laptops. Unless the roster log has forked, they arrive once the phone is online. 0.2.0 has the same fault.

**Cause**, read from the source. A token in the checkpoint counts as proof that the relay has lost nothing (`sorrel-sync/src/reader.rs`), but the next epoch's mailbox and the
entry's slot are in other shards. The simulator exempts every partial loss (`has_partial_relay_loss`).

**Fix.** A replica has the control group commit `RecordLosses` before it joins a shard without a majority of sources. The number of the loss is in the upper bits of
the shard's epoch. Subscriptions report it as a reserved token, which 0.2.0 ignores, and a device that sees a new number recovers. The simulator loses shards,
wholly or in part, and exempts no `synced` after that.

**Cost.** A loss ends every subscription once, and each device repeats its log. Devices in the affected shards recover although nothing may be missing. A full
status has one more entry. Nodes of 0.2.0 cannot decode the change, so such a loss during a rolling upgrade can block joins until they are upgraded.

**Test.** `test_device_is_not_falsely_synced_after_most_disks_are_erased` in `regressions/tests/test_undetected_data_loss.py`.
In `sorrel-simulator/tests/simulation/wipes.rs`, `gets_every_blob_or_reports_a_fork_after_the_loss_of_any_shard`.
