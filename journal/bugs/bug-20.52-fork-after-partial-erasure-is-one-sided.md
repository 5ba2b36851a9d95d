# 20.52 After most of the relay's disks are erased, a group can split while some of its devices still report `synced`

**Found by** a model that tested the fixes of group 9.

**Symptom.** A phone added a tablet while a laptop slept, 5 of 6 nodes were erased, and the laptop connected first. In 4 of 24 groups the phone was `forked`, and
the laptop, the tablet or both stayed `synced`. Two such laptops had 0 of 5 blobs, and got `sent` for a blob that the phone never received. 0.2.0 fails too.

**Cause**, read from the source. The laptop finds a seal without an entry, and claims the slot with `Empty` (`sorrel-sync/src/membership.rs`). The phone's replay sets the fork
signal, but only a device that recovers, or waits for one that does, probes it (`components/recovery.rs`).

**Fix.** Every device repeats its log after a loss notice (20.51). From then on it probes the signal while a peer has not written in its epoch, and when a status
says that its sender is `forked`. The oracle requires the report on every device, and rejects one without two values for a slot.

**Cost.** One more probe for each drain and each probe of a peer, while such a peer is silent. A former member with modified code can set the signal (9.5),
which now also affects such a device, and a copy that no member has answered.

**Test.** `test_fork_is_reported_on_a_device_whose_mailbox_has_survived` in `regressions/tests/test_undetected_data_loss.py`.
In `sorrel-simulator/tests/simulation/wipes.rs`, `gets_every_blob_or_reports_a_fork_after_the_loss_of_any_shard`.
