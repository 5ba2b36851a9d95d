# 20.84 A backup of 0.1.0 from before the first `add` is `synced` until another member upgrades

Fixed for copied directories. A snapshot cannot be told apart, and gets a `LostHistory` since [33.7](bug-33.7-old-backups-are-falsely-synced.md).

**Found by** a model that tested the operator's tools.

**Symptom.** Its `recv` exits with 0, without the blobs that its original has received.

**Cause.** Version 1 left no tokens, and the backup knows no other mailbox.

**Partial fix.** If a member has written to the mailbox since the original's last sync, the backup finds cells that none of its keys opens. It used to delete them silently, and now
reports a loss of unknown size (`import.rs`). The fix of [20.82](bug-20.82-old-backup-excludes-later-members.md) brings the blobs once another member has upgraded.

**Two executions.** These two executions leave the same directory and the same empty mailbox:

1. A device creates a group, stays alone, and upgrades.
2. It creates a group, is backed up, adds a member and drains its mailbox. The backup upgrades.

All other data of the second is in mailboxes whose IDs derive from that member's secrets. So both get the same answer. A wait would never end in the first, and a loss report would be
false for every real group of one.

**What that argument missed.** The directories have the same bytes, but not the same file. Release 0.1.0 stored its database's inode and birth time, and a copy differs from them.

**Fix.** The conversion reads that evidence (`Storage::is_copy_of_version_1`). A copy that no member confirms appends `LostHistory` with `CopiedDirectory`. A snapshot, a copy over the same file, or one that 0.1.0 has
opened since, leaves no evidence, and is `synced` without a report.

**Cost.** A group of one that was moved to another file system gets the entry too.

**Test.** `group_of_one_reports_a_copied_directory_once_and_passes_no_report_on` in `import/tests/confirmation.rs` has the fix and the default. For unreadable cells, the test after it, and
`test_backup_from_before_the_first_addition_reports_unreadable_blobs` in `regressions/tests/test_upgrade.py`.
