# 3.2 A low-memory sync reports `Synced` without uploading

## Found by

A model that reviewed the code, and one that tested the clients.

## Symptom

With a blob above 1 MiB in the outbox, `sync_once` returned `Synced` and `flush` succeeded. That blob and all later ones stayed queued.

## Cause

The outbox stopped at the blob and recorded nothing, so the device looked idle.

## Fix

`Device::has_deferred_uploads` covers the outbox, answers, redeposits, and the statuses that wait for an unassembled message. `sync_once` then
returns `Waiting` without silent members, as it does for a received large blob. `flush` and `wait_until_sent` fail with `LowMemory`.
A new outcome would have broken every exhaustive match on `SyncOutcome`.

## Cost

A new error kind and a field of `Progress`. The calls fail even if the app is running and about to upload the blob.

## Test

`memory::reports_the_uploads_that_a_low_memory_client_leaves_to_the_app`. The simulator checks every idle low-memory process, and
`low_memory::leaves_a_large_blob_in_the_outbox_to_the_app` fails that check without the fix.

The tester's script, `low_memory_sync_reports_synced_without_uploading.py`, now stops at the new error of `flush`. `test_low_memory_sync_reports_no_success_before_its_uploads` replaces it on real
processes, and fails with the program and the binding of 0.2.0.
