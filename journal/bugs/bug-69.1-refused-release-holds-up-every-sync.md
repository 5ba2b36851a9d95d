# 69.1 A refused release holds up every sync

**Found by** a model that ran a family with 110,000 blobs on real processes, all at one address.

**Symptom.** `recv` and `add` ran into their timeout, although the device had every blob and had sent its own.

**Cause.** The address had used up its budget of released cell IDs. A flush omitted refused blobs and statuses, but waited for a refused release or residue check, which only free space on the relay.

**Fix.** It omits those too. They are still retried. It keeps waiting for the inspection of a redeposit, since blobs depend on that.

**Test.** `sync_ends_while_the_relay_refuses_a_release`.
