# 12.3 On a slow link, short syncs never complete their first batch

## Found by

A model that tested the clients.

## Symptom

At 24 kbit/s, 12 syncs of 10 s stored 0 of 40 notes and uploaded 0 of 70.

## Cause

The first push and request of a connection are indivisible, and sized before any rate is known (`reader/credit_window.rs`, `upload.rs`).

## Fix

If a first push or a request takes over 3 s, the device stores that for its direction (`session/slow_link.rs`). Later connections start with a window of
2 cells, send requests of half the window and one frame per message, and grow by the measured rate. At 256 cells the flag is cleared.

Small windows on every link were rejected on paper: they cost every drain a round trip, and a short sync with a long round trip most of its cells.

## Cost

The first sync on a slow link may still store nothing. After a late response, also from a slow relay, the next connections need up to 7 more round trips for a large transfer.
One singleton in `device-entries` 3.

## Test

`short_syncs::syncs_at_24_kbit_per_second_download_and_upload` and `test_syncs_on_a_slow_link_make_progress`.

With the fix reverted, 71 of 100 `short-syncs` seeds fail ([method](bug-12.1-restored-device-restarts-backlog.md#test)).
