# 12.5 One large blob stops all acknowledgments of a low-memory process

## Found by

A model that tested devices and their upgrade.

## Symptom

0 of 5 notes of another sender became `delivered`.

## Cause

`is_drained` gates all statuses (`components.rs`).

## Fix

With drained mailboxes and an unassembled message, a process sends *interim* statuses and serves requests for records that it has (`components/unassembled.rs`).
An interim status is never full, since its heads would omit that message. It replaces no full status, and no release or roster change counts it. A regular one stays due.

## Cost

One more status per peer when the app runs. Full statuses, repair requests and releases still wait for the app.

## Test

`low_memory::acknowledges_other_blobs_beside_an_unassembled_one` and `test_low_memory_sync_acknowledges_beside_a_large_blob`.
