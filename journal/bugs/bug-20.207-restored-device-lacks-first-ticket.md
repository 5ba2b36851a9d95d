# A restored device cannot wake a peer that first registered after its backup

Open.

**Found by** a model that fixed 20.201.

**Symptom.** The copy causes no push for that peer, until the peer has synced for another reason. Nothing is lost.

**Cause.** Only a status has carried the peer's first ticket, and the original has acked that. The slots of 20.201 are written before a revocation, and read after a rejection.

**Attempt.** None was built. The same slots would do if every first registration claimed one, at 16 KiB per device for good, and every copy searched all epochs for each peer without a ticket.

**Further cases**, found by a model that tested the devices:

- `peer_restored`: the peer was itself restored since the backup. The ticket of its new ID is a first ticket too.
- `slow_send`: at 1 s of round trip, the rejection, the slot reads and the second request did not fit the 3 s that `send` waits before it exits and the 1 s of a close. That expected failure was a race, and passed once on a loaded machine.
  A close now also waits four times the connection's handshake, at most 10 s in all, and the case passes. `suspend` keeps its second. The lookup is not stored, so the next process begins it again.

**Tests.** `test_restored_device_wakes_a_peer_that_registered_after_the_backup`, and the case `peer_restored` of `test_restored_device_wakes_a_registered_peer`, are expected failures.
