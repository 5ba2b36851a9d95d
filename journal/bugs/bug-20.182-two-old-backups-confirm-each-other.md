# 20.182 Two backups of 0.1.0 confirm each other

Fixed for copied directories. Snapshots cannot be told apart, and get a `LostHistory` since [33.7](bug-33.7-old-backups-are-falsely-synced.md).

**Found by** a model that fixed the upgrade.

**Symptom.** The first two devices of a group to upgrade are both restored backups. Both are `synced` without the blobs that their originals took, until a third member upgrades.

**Cause.** The full status of any imported member with heads confirms another's ([10.1](bug-10.1-restored-old-backup-is-falsely-synced.md)). Version 1 left no tokens, so two backups of one moment read
exactly what two originals beside a dormant member read.

**Attempt.** Counting `HeadsState::Unconfirmed` only as that member's answer, in `apply_confirmation`, ends the wrong answer. But then every device of a group with one dormant member is
`waiting` until that member upgrades, which may take 18 months. Meanwhile `recv`, the notes app, `handover` and an unforced `remove` fail, with no backup involved. Two tests that require
`synced` beside a dormant member failed, and the change was undone.

**Fix.** A directory that is not in the file that 0.1.0 last opened confirms nobody ([20.84](bug-20.84-old-backup-looks-like-group-of-one.md)). It can still be confirmed, and then has complete heads.
Treating its heads as indirect in both roles was rejected on paper: one moved directory would have stopped an original beside it too.

**Two executions.** Two snapshots have the same files as two originals:

1. Two devices upgrade beside a dormant member.
2. Both are imaged, drain that member's later blobs, return to their images, and upgrade.

Both are `synced`, because the attempt's wait would stop every group of the first kind. This wrong answer remains until the third member upgrades.

**Cost.** Two directories that were both moved to another file system wait for a third member.

**Test.** `two_devices_confirm_each_other_beside_a_dormant_member_unless_both_are_copies` in `import/tests/confirmation.rs`.
