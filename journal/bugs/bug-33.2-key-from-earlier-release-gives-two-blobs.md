# 33.2 A backup repeats a key from before 0.4.0, and the app gets two blobs

Open.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** The original has sent a keyed blob with 0.1.0 or 0.2.0, or with 0.3.0 if the backup syncs first. After the upgrade the backup repeats the send. Recipients get two `Blob` entries, and neither has a mark.

**Cause.** The salt of those releases does not derive from the directory, so the two payload hashes differ. This is the remainder of [20.183](bug-20.183-repeated-key-is-duplicated-across-upgrade.md).

**Attempt.** None was built. Equal bytes alone must not make a `Duplicate`, which apps drop. A copy's `Blob` could get `may_be_duplicate` if an earlier record of its directory has equal bytes or is pruned.

**Test.** `test_key_from_before_the_upgrade_gives_one_unmarked_blob`, an expected failure.
