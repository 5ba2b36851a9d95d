# 76.1 A `sent` deletion from before the upgrade is discarded

**Found by** a model that tested the fix of [49.1](bug-49.1-headless-remover.md) on real processes, which has caused it.

**Symptom.** A phone of 0.4.0 deletes a blob while the laptop is dormant. Its backup later removes it by force. The laptop is `synced` with that blob, without a report.

**Cause.** Only a new deletion wrote markers, so the snapshot was empty.

**Fix.** A member writes its markers whenever its last `sent` deletion has none under its ID. That covers an upgrade, a restore, a group of one that grows, and a series of over 32 deletions that a full mailbox interrupts.

**Open** if the phone never syncs with this release. [No algorithm](../decisions/deletion-quarantine.md#deletion-markers) can tell its deletion from a thief's, and that model could not refute this part. Keeping the blob is the safer error.

**Cost.** Two requests after an upgrade or a restore, if the device has ever deleted.

**Review.** Another independent model has upheld that no device can decide it, but not that the laptop must be silent: it has the discarded deletion's number, so it could always report that as `Lost` before it is `synced`, as in 73.6, which is left to try.

**Test.** `test_deletion_from_before_the_upgrade_outlasts_its_author`, whose case without a sync is an expected failure.
