# A restored device cannot wake a peer that first registered after its backup

**Found by** a model that fixed 20.201.

**Symptom.** The copy causes no push for that peer, until the peer has synced for another reason. Nothing is lost.

**Cause.** Only a status has carried the peer's first ticket, and the original has acked that. The slots of 20.201 are written before a revocation, and read after a rejection.

**Fix.** The first ticket of each ID is published in those slots too. A new copy searches them once for each peer without a ticket, and stores which peers are left.

**Cost.** 16 KiB on the relay per registered ID, for good. A restore reads one slot per epoch and peer without a ticket. A first ticket that 0.4.0 has registered is not published.

**Further cases**, found by a model that tested the devices:

- `peer_restored`: the peer was itself restored since the backup. The ticket of its new ID is a first ticket too.
- `slow_send`: at 1 s of round trip, the rejection, the slot reads and the second request did not fit the 3 s that `send` waits before it exits and the 1 s of a close. That expected failure was a race, and passed once on a loaded machine.
  A close now also waits four times the connection's handshake, at most 10 s in all, and the case passes. `suspend` keeps its second. The lookup is not stored, so the next process begins it again.

**Tests.** `test_restored_device_wakes_a_peer_that_registered_after_the_backup`, and the case `peer_restored` of `test_restored_device_wakes_a_registered_peer`, and the simulator's `restored_device_wakes_a_peer_whose_first_ticket_follows_the_backup`.
