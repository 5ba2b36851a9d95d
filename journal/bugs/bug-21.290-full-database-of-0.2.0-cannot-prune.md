# 21.290 A database of 0.2.0 at its size limit can neither sync nor prune

Fixed.

**Found by** a model that reviewed the changed tests.

**Symptom.** After the upgrade, with `max_database_bytes` equal to the file's size, `prune` freed nothing and every `sync_once` failed with `StorageFull`, although the only peer was upgraded and online.
With 64 KiB more, the device pruned all 41 blobs. A database of 0.3.0 pruned at once.

**Cause.** [Pruning needs a status](../decisions/stated-holdings.md) that 0.2.0 has not stored, and the sync that would store one needs space.

**Fix.** A database whose schema is not migrated yet may exceed the limit by 256 KiB, and the migration runs only if it leaves that much below the limit. Reading only statuses (20.333) was not
enough, since the statuses and the new release's state are what does not fit. A permanent allowance for small transactions was rejected: small sends would use it up.

**Test.** `test_database_of_0_2_0_at_its_size_limit_can_be_pruned_after_a_sync`.
