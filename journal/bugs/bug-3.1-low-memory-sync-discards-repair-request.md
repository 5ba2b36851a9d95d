# 3.1 A low-memory sync discards a repair request

## Found by

A model that tested the clients.

## Symptom

A new device never got a history with a blob above 1 MiB, if the holder's extension synced before its app.

## Cause

`Progress::take_records` took a blob that was too large for the process for the end of its range, and the answer was stored as complete.

## Fix

The range stays in the stored answer from that blob on, and the process continues with the other ranges. The answer is sent only when no range is left.
Such a range, and a redeposit that stops for the same reason, count as [deferred uploads](bug-3.2-low-memory-sync-reports-synced.md).

## Cost

None. The requester waits for the holder's app, or asks another member.

## Test

`low_memory::leaves_a_repair_request_for_a_large_blob_to_the_app` in the simulator, for a short and a long range.
