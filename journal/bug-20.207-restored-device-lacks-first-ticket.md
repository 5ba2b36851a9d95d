# A restored device cannot wake a peer that first registered after its backup

Open.

**Found by** a model that fixed 20.201.

**Symptom.** The copy causes no push for that peer, until the peer has synced for another reason. Nothing is lost.

**Cause.** Only a status has carried the peer's first ticket, and the original has acked that. The slots of 20.201 are written before a revocation, and read after a rejection.

**Attempt.** None was built. The same slots would do if every first registration claimed one, at 16 KiB per device for good, and every copy searched all epochs for each peer without a ticket.

**Test.** `test_restored_device_wakes_a_peer_that_registered_after_the_backup`, an expected failure.
