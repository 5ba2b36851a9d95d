# 20.147 Unidentified fragments outlast `prune` while their sender is offline

**Found by** a model that fixed [20.145](bug-20.145-duplicate-fragments-outlast-prune.md).

**Symptom.** A device gets later fragments of an original, and then the blob from another holder. After `prune`, those fragments stay on disk until the first one arrives,
or their sender answers or is removed. A storage key encrypts them.

**Cause.** Only the first fragment names the record. The others may be the only copy of a blob that is still to come.

**Fix.** The message ID of an original now has its record's number and 32 bits of its hash, so every fragment names the record, and `prune` deletes those of applied records. A recipient of 0.4.0 takes it for any other ID.
An upload that an earlier release has begun must keep its ID, or it would never complete. So a device stores the first number that it has signed with this release, and only records from there on get the new ID. Comparing the bytes instead would lose the next version of the same file, as [1.1](bug-1.1-acked-fragments-are-deleted.md) did.

**Cost.** One stored number per own ID, and one lookup per stream and unidentified message in a `prune`.

**What remains.** A record that an earlier release has signed, or that has an alias for 0.3.0, keeps the old ID. No fact in its later fragments names it.

**Test.** `fragments::prunes_the_fragments_of_an_original_while_its_author_sleeps`. `prunes_the_fragments_of_an_original_of_release_0_4_0` is an expected failure.
