# 11.2 Overlapping syncs stop all uploads

## Found by

A model that tested the clients.

## Symptom

With a `sync_once` every 400 ms over 300 ms of round trip, 99 of 99 blobs stayed queued, and every call timed out.

## Cause

Each call replaced the subscription in the commit in which it caught up, so no commit could write. A later call also voided each earlier one's drain, and
replies that arrived during a drain were discarded.

## Fix

`sorrel-sync/src/syncs.rs` queues the requests. Those that arrive during a drain share the next, which starts once the writes from that drain's end are answered.
Each call has its own report, and replies wait for the end of a requested drain.

Writing during the new subscription's token check would be faster. It was rejected, because every write now follows that check.

## Cost

A call that overlaps another waits up to two more round trips. `Progress::phase` stays `Pending` while any call's drain is outstanding.

## Test

`busy_groups::uploads_and_finishes_each_sync_while_syncs_overlap` and `confirms_blobs_of_a_sole_member_while_syncs_overlap`.
