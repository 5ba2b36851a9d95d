# 64.1 A stale reservation lets a new device read a blob whose deletion its adder has

**Found by** a model that tested the fix of [54.1](bug-54.1-new-device-waits-for-its-adder.md) on real processes. That fix has caused it.

**Symptom.** `add` is killed between the reservation and the roster entry. The adder then receives a deletion, makes the entry, and is killed before its push. The new device reads the deleted blob from a member that lacks the deletion.

**Cause.** A slot keeps its first claim, so the reservation has the digests of the first attempt.

**Fix.** The adder compares the stored digests with its current ones when the reservation is answered. If they differ, it claims a second slot, which revokes them, before it claims the entry. The new device reads both slots, and ignores revoked digests.
That alone still failed the finder's script, in which the deletion comes through repair and is applied just after the comparison. So an adder that awaits a repair answer, or a token for quarantined deletions, notes no digests and revokes the stored ones.
Another change ID in the entry would also hide the note, but the app and the adder's other processes find the change by that ID.

**Cost.** One more slot read for a new device with a silent adder, and one claim after a change of the digests. That new device waits for its adder, as before the fix of 54.1. So does one whose adder had records in flight.
A deletion that reaches the adder unannounced after that comparison is concurrent with the addition, and counts as one that the adder lacks.

**Test.** `test_new_device_reads_no_blob_whose_deletion_follows_the_reservation`. With a repair answer in flight, the simulator's `new_device_reads_no_blob_whose_deletion_reaches_its_adder_during_the_addition`. The finder's script passed 5 of 5 runs, each with the revocation.
