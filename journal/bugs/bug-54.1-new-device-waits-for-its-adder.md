# 54.1 After an interrupted `add`, a new device shows nothing until its adder returns

**Found by** a model that tested the fix of 30.16 on real processes. That fix has caused it.

**Symptom.** The group has no deletion, and another member is online. The new device's inbox stays empty, also of later blobs.

**Cause.** The wait for the adder's deletions starts unconditionally, and only the adder's status, removal or abandonment ends it.

**Fix.** The adder puts the digests of its deletions into the reservation of the link code, which precedes the entry. After 2 s without a cell from the adder, the new device reads them, and fetches records from the other members until it has exactly those deletions.
The entry and the welcome could not carry them: a member of 0.4.0 repeats both byte for byte, and takes another entry for a fork.

The device still waits for its adder if no running member has one of those deletions, if it gets an earlier one of the same author that the adder lacked, if the relay has lost the reservation, if a rejected addition has made it, or if the adder has revoked its digests ([64.1](bug-64.1-stale-reservation-discloses-deleted-blob.md)).

**Cost.** The adder reads its deletions once more. A new device with a silent adder reads one slot, and shows its first entry 2 s later.

**Test.** `test_dormant_adders.py`, two tests with a silent adder in `deletion_transfers.rs`, and `no_process_of_a_new_device_is_synced_while_its_history_is_missing`, which cuts the adder off for good again.
