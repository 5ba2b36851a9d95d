# 78.2 A deletion on a full disk leaves no room for its checkpoint

**Found by** a model that tested the fix of [72.1](bug-72.1-small-database-has-no-reserve.md).

**Symptom.** After a deletion of 250 blobs had used a reserve of 2 MiB, every `prune` failed.

**Cause.** The deletion grew the database, and its log took all space. Only a transaction with 1 MiB of values checked that its checkpoint would fit.

**Fix.** A deletion checks that too, and otherwise fails without an effect.

**Test.** `test_deletion_that_exceeds_a_small_reserve_does_not_block_prune`.

**Remainder.** That reserve was too small for the log of a large deletion, which may have every page of the database. Since the fix of [79.1](bug-79.1-database-without-a-reserve-does-not-open.md) it exceeds the database's size, up to 20 MiB. The test is `test_large_deletion_works_with_a_small_reserve`.
