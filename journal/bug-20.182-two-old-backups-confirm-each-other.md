# 20.182 Two backups of 0.1.0 confirm each other

Open.

**Found by** a model that fixed the upgrade.

**Symptom.** The first two devices of a group to upgrade are both restored backups. Both are `synced` without the blobs that their originals took, until a third member upgrades.

**Cause.** The full status of any imported member with heads confirms another's ([10.1](bug-10.1-restored-old-backup-is-falsely-synced.md)). Version 1 left no tokens, so two backups of one moment read
exactly what two originals beside a dormant member read.

**Attempt.** Counting `HeadsState::Unconfirmed` only as that member's answer, in `apply_confirmation`, ends the wrong answer. But then every device of a group with one dormant member is
`waiting` until that member upgrades, which may take 18 months. Meanwhile `recv`, the notes app, `handover` and an unforced `remove` fail, with no backup involved. Two tests that require
`synced` beside a dormant member failed, and the change was undone.

**Test.** `two_backups_do_not_confirm_each_other` in `import/tests/confirmation.rs`, an expected failure.
