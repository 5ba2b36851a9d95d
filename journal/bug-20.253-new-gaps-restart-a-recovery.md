# 20.253 New gaps restart the recovery of a large blob

Open.

**Found by** the model that fixed [20.223](bug-20.223-new-gaps-restart-a-repair.md), from the source. The device simulator reproduced it.

**Symptom.** A skipped blob of 2.5 times the quota was not recovered in 10 syncs, each of which followed a new blob. Without those it was. Later blobs arrive, and the holder keeps the blob.

**Cause.** A device has one request per holder, and each request has its own message IDs. A gap replaces the request for lost records, and the end of a repair deletes all requests.

**Attempt.** None was built. Keeping that request, as 20.223 does, would let history delay a blob that the device is owed, for as long as their common holder needs for its answer.
A fix needs two requests per holder, or message IDs that outlast a request, and so a protocol change.

**Test.** `repair::recovers_a_large_skipped_blob_while_each_sync_finds_a_new_gap`, an expected failure.
