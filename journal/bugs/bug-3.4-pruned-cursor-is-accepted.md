# 3.4 A cursor below the pruned position is accepted

## Found by

A model that reviewed the code, one that tested the clients, and one that checked recorded histories.

## Symptom

`recv --after` skipped entries and exited with 0, also for another device's cursor. A restored notes directory stayed stale without a message.

## Cause

`InboxBounds::contains` accepted every index below the pruned one.

## Fix

Such a cursor is `UnknownCursor`; its hash is gone, so it cannot be told from a foreign one. `None` starts at the oldest entry that is left, and
`Status::pruned_cursor` names that position. The notes app [fails](bug-20.31-stale-notes-after-pruning.md) if inbox entries or own blobs that it lacks were pruned.

## Cost

`prune` fails for an older cursor too. A notes directory that is newer than its restored, pruned device gets that message although it lacks nothing.
The notes app does not fetch the pruned changes again.

## Test

`client_api::rejects_a_cursor_that_precedes_pruned_entries` and `missing_changes::fails_for_pruned_changes_until_loss_is_accepted`.
