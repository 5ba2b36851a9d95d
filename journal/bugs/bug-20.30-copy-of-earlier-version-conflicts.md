# 20.30 A copy of an earlier version of a note is a conflict

## Found by

A model that tested devices and apps.

## Symptom

A restored backup with an edit that was synced later, or a plain copy of older files, made conflict copies on every device, and deleted notes returned.

## Cause

A regression from [3.6](bug-3.6-new-file-is-deleted.md). The random parent gave the repeated change a new ID, and the check for a copy looked up the ID without that parent.

## Fix

The extra parent is the device ID that the directory has stored, so a backup repeats the original's change, even offline. A new file with the
content of any known version of an existing note is no change, and is replaced.

## Cost

That of 3.6 remains: equal edits on two devices conflict if one is edited again before the other arrives. So does a backup's edit that 0.2.0 sent.

## Test

`missing_changes::updates_backup_whose_edit_was_synced_later` and `updates_copies_of_earlier_versions`.
