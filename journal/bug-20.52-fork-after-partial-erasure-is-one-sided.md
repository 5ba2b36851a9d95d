# 20.52 After most of the relay's disks are erased, a group can split while some of its devices still report `synced`

Open.

**Found by** a model that tested the fixes of group 9.

**Symptom.** A phone added a tablet while a laptop slept, 5 of 6 nodes were erased, and the laptop connected first. In 4 of 24 groups the phone was `forked`, and
the laptop, the tablet or both stayed `synced`. Two such laptops had 0 of 5 blobs, and got `sent` for a blob that the phone never received. 0.2.0 fails too.

**Cause**, read from the source. The laptop finds a seal without an entry, and claims the slot with `Empty` (`sorrel-sync/src/membership.rs`). The phone's replay sets the fork
signal, but only a device that recovers, or waits for one that does, probes it (`components/recovery.rs`).

**Attempt.** None. The fix of 9.5 covers only devices that have noticed the loss. Each probe of a silent peer could read the signal.

**Test.** `test_fork_is_reported_on_a_device_whose_mailbox_has_survived` in `regressions/tests/test_undetected_data_loss.py`, an expected failure.
