# 20.57 Short syncs on a slow link that each add a blob never reach `sent` once four cells are unconfirmed

## Found by

A model that tested the fixes of group 9, together with 20.50.

## Symptom

A phone synced for 9 s at a time over a round trip of 2 s. After a roster change it was `synced`, but its new blobs stayed `queued`. Release 0.2.0 does
the same with four queued blobs. A roster change now costs one more short sync, so it reaches that number sooner.

## Cause

Four or more unconfirmed cells are probed first (`MIN_PROBED_CELLS`), so the confirmation of each sync's new cell comes one round trip too late.

## Fix

The leading cells that a probe finds are confirmed by it. The device also stores that a probe has led to an append. If no confirmation follows, the next
connection appends at once. That covers a recipient who acks the cells, so that no later probe finds them.

## Cost

A connection that ends in that round trip repeats up to one window of cells. One write after such a probe, and one singleton in `device-entries` 3.

## Test

`short_syncs::syncs_with_time_for_one_request_reach_sent` and `test_sync_duration_that_sufficed_still_suffices_after_a_roster_change`.
