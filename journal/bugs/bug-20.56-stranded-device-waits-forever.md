# 20.56 After relay data loss, a dormant device whose only peer was replaced waits forever

**Found by** a model that tested the fixes of group 9.

**Symptom.** While a laptop slept, a new phone replaced the old one and sent 5 blobs. After all disks were erased, the laptop stayed `waiting` beside the new phone
(observed for 30 s, with `release_after` of 8 s). Nothing tells the user to link it again. 0.2.0 has the same fault.

**Cause**, read from the source. A device's replay starts after its own first epoch (`sorrel-sync/src/replay.rs`). The new phone knows neither the entry that added it nor the
previous epoch's secret.

**Fix.** The padding of a welcome carries the latest transitions: the slot, the entry and the mailboxes' write keys of each (`roster/transition.rs`). The new member
repeats them, and passes them on.

**Cost.** A new member learns earlier entries and write keys, but no earlier epoch's secret. A device that has slept through more entries than fit a
welcome, or whose peer was replaced through an adder on 0.2.0, must still be linked again.

**Test.** `test_dormant_device_rejoins_after_its_only_peer_was_replaced` in `regressions/tests/test_undetected_data_loss.py`.
In `sorrel-simulator/tests/simulation/wipes.rs`, `dormant_device_rejoins_after_its_only_peer_was_replaced_twice`.
