# 78.2 A deletion on a full disk leaves no room for its checkpoint

**Found by** a model that tested the fix of [72.1](bug-72.1-small-database-has-no-reserve.md).

**Symptom.** After a deletion of 250 blobs had used a reserve of 2 MiB, every `prune` failed.

**Cause.** The deletion grew the database, and its log took all space. Only a transaction with 1 MiB of values checked that its checkpoint would fit.

**Fix.** A deletion checks that too, and otherwise fails without an effect.

**Test.** `test_deletion_that_exceeds_a_small_reserve_does_not_block_prune`.

**Still open.** That reserve is too small for the log of a large deletion, own or a member's. One of 2,000 blobs fails. No fix was built. `test_large_deletion_works_with_a_small_reserve` is an expected failure.
