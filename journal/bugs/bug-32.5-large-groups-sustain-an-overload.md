# 32.5 Groups of 50 keep the relay saturated with statuses after a burst

**Found by** a model that overloaded three slowed nodes with twenty groups of 50, at twice their capacity for 15 s.

**Symptom.** On 0.4.0 the relay confirmed 7 to 20 of 30 sends/s for as long as the run lasted, beside about 6,000 control cells/s.

**Cause.** A late copy opens a gap, and its recipient requests repair. When the gap closed, it sent a full status to all 49 peers at once. That names heads whose copies are still on their way, so each peer got gaps of its own.

[24.22](bug-24.22-devices-amplify-an-overload.md) postpones repair by the relay's delay. With it the same run recovered in about 30 s, but still had 11,500 control cells/s after the burst: a device that only receives has no estimate of that delay.

**Fix.** If the gap has opened on a drained connection, only the members that were asked get that status at once. The others get it after the delay of an acknowledgment, which grows with the group.

| Control cells for 4,900 copies in a simulated group of 50, in the first minute | Writes up to 4 s late | Up to 8 s |
|---|---|---|
| Before | 8,630 | 6,426 |
| **Delay the status** | **766** | **1,494** |
| Double the timeout with each open request | 8,469 | 6,426 |
| Poll other holders only after a drain | 9,131 | 6,017 |
| The first and the third | 335 | 424 |

The third was not kept, because a connected device would then find an online holder only by asking one every 2 s. The variants were switches of one build, and were not committed.

The first version also delayed the status after a catch-up, which causes no storm. `restores::evicts_every_cell_of_a_first_blob_whose_trailer_needs_another_cell` then had one cell left after its 21 days, during a takeover.
A catch-up now has its earlier timing. Why that takeover was later was not traced.

**Cost.** Members that were not asked learn of such a repair 4 to 8 s later, or 139 to 278 s in a group of 50. The end of a sync sends it at once.

**Test.** `traffic::late_writes_in_a_group_of_50_cause_at_most_one_control_cell_per_two_copies`.
