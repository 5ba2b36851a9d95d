# 12.2 An upload or a repair that needs several short syncs starts again each time

## Found by

A model that tested the clients.

## Symptom

A blob of 900 kB was still queued after 6 syncs and 3.3 MB.

## Cause

The outbox stores its progress in steps of 1,024 cells and a transfer stores none. Both rely on tombstones, which expire (`outbox/uploads.rs`, `transfers.rs`).

## Fix

The outbox and the transfers store the exact number of confirmed cells in the commit that takes the confirmation (`upload::UploadProgress`). A transfer is identified by its message keys.

## Cost

One write for each commit with a confirmation inside a message. One singleton in `device-entries` 3.

## Test

`short_syncs::upload_continues_after_its_acked_cells_are_forgotten`, `repair_of_a_blob_above_the_quota_continues_in_turns`, and `test_upload_continues_in_the_next_sync`.

With the fix reverted, 55 of 100 `short-syncs` seeds fail ([method](bug-12.1-restored-device-restarts-backlog.md#test)).
