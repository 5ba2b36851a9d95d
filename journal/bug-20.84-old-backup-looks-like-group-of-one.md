# 20.84 A backup of 0.1.0 from before the first `add` is `synced` until another member upgrades

Open.

**Found by** a model that tested the operator's tools.

**Symptom.** Its `recv` exits with 0, without the blobs that its original has received.

**Cause.** Version 1 left no tokens, and the backup knows no other mailbox.

**Partial fix.** If a member has written to the mailbox since the original's last sync, the backup finds cells that none of its keys opens. It used to delete them silently, and now
reports a loss of unknown size (`import.rs`). The fix of [20.82](bug-20.82-old-backup-excludes-later-members.md) brings the blobs once another member has upgraded.

**Why the rest has no fix.** These two executions leave the same directory and the same empty mailbox:

1. A device creates a group, stays alone, and upgrades.
2. It creates a group, is backed up, adds a member and drains its mailbox. The backup upgrades.

All other data of the second is in mailboxes whose IDs derive from that member's secrets. So both get the same answer. A wait would never end in the first, and a loss report would be
false for every real group of one.

**Test.** `backup_from_before_first_addition_is_not_synced_by_itself` in `import/tests/confirmation.rs`, an expected failure. For the partial fix, the test after it, and
`test_backup_from_before_the_first_addition_reports_unreadable_blobs` in `regressions/tests/test_upgrade.py`.
