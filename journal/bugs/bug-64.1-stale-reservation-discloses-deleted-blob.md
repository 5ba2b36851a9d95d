# 64.1 A stale reservation lets a new device read a blob whose deletion its adder has

**Found by** a model that tested the fix of [54.1](bug-54.1-new-device-waits-for-its-adder.md) on real processes. That fix has caused it.

**Symptom.** `add` is killed between the reservation and the roster entry. The adder then receives a deletion, makes the entry, and is killed before its push. The new device reads the deleted blob from a member that lacks the deletion.

**Cause.** A slot keeps its first claim, so the reservation has the digests of the first attempt.

**Fix.** The adder compares the stored digests with its current ones when the reservation is answered. If they differ, it claims a second slot, which revokes them, before it claims the entry. The new device reads both slots, and ignores revoked digests.
Another change ID in the entry would also hide the note, but the app and the adder's other processes find the change by that ID.

**Cost.** One more slot read for a new device with a silent adder, and one claim after a change of the digests. That new device waits for its adder, as before the fix of 54.1.

**Test.** `test_new_device_reads_no_blob_whose_deletion_follows_the_reservation`.
