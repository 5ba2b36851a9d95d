# 67.4 The stream of a removed copy can precede the blobs of its original

**Found by** a model that ran `deletion` seed 67060606, which failed with "gap".

**Symptom.** A new device reads the first record of a former member, a deletion, before the blobs of that member's earlier ID.

**Cause.** It builds that record from an attachment, which has no predecessor, unless the roster says that the author is a copy. Its roster lists no member that was removed before it joined.

**Fix.** It asks for the first record of an unlisted author too. If no member has it, [67.2](bug-67.2-first-deletion-of-a-copy-is-reported-lost.md) applies.

**Cost.** If that record is pruned and a member is dormant, its number is deferred.

**Test.** `first_deletion_of_a_removed_copy_follows_the_blobs_of_its_original` runs that seed. A simple script did not reach the case.
