# 20.1 The notes app deletes a file that was just saved

## Found by

A model that tested devices and apps.

## Symptom

A peer had saved and deleted a file again. The same bytes, saved on the laptop, went to the trash with exit status 0.

## Cause

That of [3.6](bug-3.6-new-file-is-deleted.md): both changes had the earlier deletion as their parent, and so one ID.

## Fix

The random parent of 3.6, which edits of existing notes get too.

## Cost

See 3.6.

## Test

The second round of `missing_changes::keeps_file_that_equals_version_that_peer_has_deleted`, and `keeps_edit_that_equals_version_that_peer_has_deleted`.
