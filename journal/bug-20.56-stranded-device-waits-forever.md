# 20.56 After relay data loss, a dormant device whose only peer was replaced waits forever

Open.

**Found by** a model that tested the fixes of group 9.

**Symptom.** While a laptop slept, a new phone replaced the old one and sent 5 blobs. After all disks were erased, the laptop stayed `waiting` beside the new phone
(observed for 30 s, with `release_after` of 8 s). Nothing tells the user to link it again. 0.2.0 has the same fault.

**Cause**, read from the source. A device's replay starts after its own first epoch (`sorrel-sync/src/replay.rs`). The new phone knows neither the entry that added it nor the
previous epoch's secret.

**Attempt.** None. The fixes of group 9 left this case as a limit.

**Test.** `test_dormant_device_rejoins_after_its_only_peer_was_replaced` in `regressions/tests/test_undetected_data_loss.py`, an expected failure.
