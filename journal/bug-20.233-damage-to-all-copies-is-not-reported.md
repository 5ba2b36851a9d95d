# 20.233 Damage to every replica of a cell causes no loss notice

Open.

**Found by** a model that tested the relay. It is a gap in the fix of 20.51, and needs two damaged disks.

**Symptom.** One node of three is stopped while a blob becomes `sent`. The run with it is then zeroed on both others. All start, the cluster is healthy, and the recipient's `recv`
succeeds with neither the blob nor a loss report. Whether the sender delivers it again later was not checked.

**Cause.** Once a node has pulled a lost range from every peer, `Recoveries::handle_tick` records a possible loss in its own store and forgets the range.
Only a join proposes `RecordLosses`, and the device's token is intact in an older run.

**Attempt.** None. `RecordLosses` numbers only the shards that lack a majority of sources in the map. A fix needs a map change that names a shard, and nodes that learn
whether the lost ranges of a majority overlap. Otherwise each damaged run would make all devices of its shard recover.

**Test.** `test_device_is_not_falsely_synced_after_damage_to_both_copies` in `regressions/tests/test_undetected_data_loss.py` is an expected failure.
