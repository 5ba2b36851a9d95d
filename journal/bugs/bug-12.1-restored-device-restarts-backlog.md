# 12.1 A restored device reads its original's backlog from the start at every connection

## Found by

A model that tested the clients.

## Symptom

After 10 syncs of 10 s and 48.7 MB, 0 of 8,001 blobs were in the inbox.

## Cause

A copy never acks the old mailbox and has no position in it, so it moves on only when one subscription reaches the end (`reader/subscription.rs`).

## Fix

An *ordered* subscription (`ReadAuthorization::OrderedProof`) seals, and pushes the cells after a position in a fixed order. The copy stores the position with
the cells (`reader/position.rs`). Every cell that is ever confirmed precedes the sealing majority read, so none appears behind the position later.

| Rejected | Why |
|---|---|
| Ack in the old mailbox | The original may be alive. |
| Skip that mailbox, and repair | It may have the only copy, and holders may sleep. |
| Send the IDs that were read | The upload grows to 1 MiB per sync. |

## Cost

One appended variant in the sealed subscribe request, and one between pods. A copy of 0.3.0 needs nodes of 0.3.0. One singleton in `device-entries` 3.
A copy that drains a mailbox of 0.1.0 still has no position, because those cannot be sealed.

## Test

`short_syncs::restored_device_continues_the_backlog_of_its_original`, `drains::ordered_subscription_continues_after_any_cell`, and
`test_restored_device_continues_its_backlog_in_the_next_sync`.

`sorrel-sim simulate --profile short-syncs --seed 0 --count 100` passes at c8bab32, and fails with each of these. All but one of the failures are `no progress`. CI runs seeds 0 to 29.

| Product | Failing seeds | The first ones |
|---|---|---|
| This bug: `StoredPosition::find_start` ignores the stored position | 11 | 0, 4, 9, 24, 26 |
| [12.2](bug-12.2-upload-restarts-at-every-sync.md): `Upload::resume_message` rounds down to 1,024 cells, and always probes | 55 | 1, 3, 6, 7, 9 |
| [12.3](bug-12.3-first-batch-never-completes.md): `detect_slow_link` does nothing | 71 | 0, 1, 2, 6, 7 |
| 0.2.0, with the profile copied into its simulator, which counts only uploaded bytes | 84 | 0, 1, 2, 3, 4 |
