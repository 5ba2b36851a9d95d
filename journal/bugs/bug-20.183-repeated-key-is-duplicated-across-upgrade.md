# 20.183 A backup that repeats a send from before the upgrade delivers the blob twice

No algorithm exists. The [fault model](../../docs/fault-model.md) has the case.

**Found by** a model that tested the operator's tools.

**Symptom.** A device of 0.1.0 or 0.2.0 is backed up, and then sends a blob with an idempotency key. The backup is restored under 0.3.0, and repeats that send. The peers get the blob twice, under one `seq`.

**Cause.** Since the fix of [4.2](bug-4.2-repeated-bytes-after-restore.md), a record's salt also derives from its key, so the two records differ.

**Why it has no fix.** A record of an earlier release does not depend on its key, which only the original stores. So these two executions leave the same backup, cells and peers:

1. The original sent the bytes under the key that the backup uses. The peers must get one blob.
2. It sent them under another key. The peers must get two.

The earlier salt would lose a `sent` blob in the second. The present one duplicates a blob in the first, which an app can detect by its sender, `seq` and bytes.

The salt has [changed again](../decisions/repeated-keys.md) in 0.4.0. A backup of an earlier release cannot know under which release its original has sent, and assumes 0.3.0 until its first drain.

**Test.** `test_backup_repeats_a_key_that_its_original_used_before_the_upgrade` requires that default for each release.
