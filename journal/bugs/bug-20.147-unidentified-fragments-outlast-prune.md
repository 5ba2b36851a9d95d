# 20.147 Unidentified fragments outlast `prune` while their sender is offline

Open.

**Found by** a model that fixed [20.145](bug-20.145-duplicate-fragments-outlast-prune.md).

**Symptom.** A device gets later fragments of an original, and then the blob from another holder. After `prune`, those fragments stay on disk until the first one arrives,
or their sender answers or is removed. A storage key encrypts them.

**Cause.** Only the first fragment names the record. The others may be the only copy of a blob that is still to come.

**Attempt.** Deleting the fragments that equal a pruned blob would lose the next version of the same file, as [1.1](bug-1.1-acked-fragments-are-deleted.md) did.

Commit 5cbf4303 puts the record's number and 32 bits of its hash into the message ID, for the records that this release signs. Earlier ones keep their ID, because their upload may have begun. It passes the test below, the unit tests and the simulator's scripted tests.
It is reverted only because it changes every upload, and there was no time for a sweep of seeds, or for a test of an upload across the upgrade. So a fix is left to try: apply it again, with those checks.

**Test.** `fragments::prunes_the_fragments_of_an_original_while_its_author_sleeps`, an expected failure.
