# 20.250 The last holder does not deposit copies whose release it has missed

**Found by** a model that read the cause of [20.226](bug-20.226-released-prefix-is-not-deposited-again.md). Another reproduced it on real processes, and found two more triggers in the simulator.
A model that tested recorded histories showed the first two on real processes independently.

**Symptom.** An author was the last holder of a `sent` blob that a dormant member's mailbox lacked. It stayed online, deposited nothing, and its destruction lost the blob.

**Cause.** A redeposit followed the `released` watermark, which records only releases that are known to be complete. It missed:

- The release of a refused copy's prefix.
- A release whose confirmation was lost, and whose task the next epoch dropped.
- A custodian's release. The custodian can be destroyed before it says so, and the watermarks of a former member are ignored.

**Fix.** Every release needs a second holder's acknowledgment, so an author now goes by those. A copy counts as possibly released once a member that has acknowledged its record
is removed, silent, replaced or about to be wiped. The acknowledgments of former members are stored, also those that are read after the removal. A custodian releases only after
its own acknowledgment is in the author's mailbox. Other holders already assume that an author that is gone has released everything.

The first version caused another loss: the redeposit put the mailbox under pressure, under which a wiped device counts as a holder, so the author released intact originals.
Without a reliable holder, its releases now end at the confirmed part of its redeposit.

Raising `released` before a release was rejected: custodians would then skip cells that an interrupted release has left, and it does not cover the third case.

**Cost.** A last holder can deposit blobs whose originals are still stored, until the mailbox is under pressure, so its new blobs are refused sooner. A custodian sends one more status per release, and waits
while the author's mailbox is unavailable. Acknowledgments of members that were removed under 0.2.0 are not known.
This fix caused [20.320](bug-20.320-intact-copies-displace-released-ones.md).

**Since then.** [Inspections](../decisions/redeposits-by-inspection.md) have replaced the stored acknowledgments and the duplicates.

**Test.** `redeposits::*`, the simulator's `last-holder` profile, and `test_last_holder_deposits_a_copy_whose_prefix_it_has_released`.
