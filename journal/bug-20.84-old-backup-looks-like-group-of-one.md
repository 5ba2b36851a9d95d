# 20.84 A backup of 0.1.0 from before the first `add` is `synced` until another member upgrades

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** Its `recv` exits with 0, without the blobs that its original has received.

**Cause.** Version 1 left no tokens, and the backup knows no other mailbox. Once its original has drained their mailbox, it reads exactly what a real group of one reads.

**Attempt.** The fix of [20.82](bug-20.82-old-backup-excludes-later-members.md) ends that state once another member has upgraded. A wait before that would never end for a real group of one.

**Test.** `backup_from_before_first_addition_is_not_synced_by_itself` in `import/tests/confirmation.rs`, an expected failure.
