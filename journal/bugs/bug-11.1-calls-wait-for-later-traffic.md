# 11.1 Calls wait for later traffic

## Found by

A model that tested the clients.

## Symptom

While a member sent five notes a second over 300 ms of round trip, `recv`, `flush`, `sync_once` and an unforced `remove` never finished. So a thief could block
the removal.

## Cause

A flush ended only in a commit in which the device was idle with its acknowledgments due. Each new blob made another one due. In `Waiting`, blobs behind a gap
counted as answers.

## Fix

`sorrel-sync/src/syncs.rs` gives each sync a cutoff: the own heads at the request, the transfers at the end of its drain, and at most three rounds of the control
requests that are pending. `repair/progress.rs` decides what counts as an answer. The check of a removal, after its own fresh drain, is unchanged.

Waiting for idleness with a bounded number of attempts was rejected on paper: an attempt never ends while the app sends.

## Cost

A flush in a busy group takes up to three round trips after its uploads. `Device` gains `start_sync`, `flush_sync` and `list_sync_reports`.

## Test

`busy_groups::syncs_flushes_and_removes_while_a_member_sends`, `flushes_earlier_blobs_while_the_app_sends` and
`rejects_removal_for_missing_blobs_while_that_member_sends`.

The `short-syncs` profile [fails on 0.2.0](bug-12.1-restored-device-restarts-backlog.md#test), but it waits for no call, so it covers none of 11.1 to 11.7.
