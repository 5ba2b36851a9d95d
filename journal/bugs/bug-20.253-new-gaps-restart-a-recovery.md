# 20.253 New gaps restarted the backfill of a large blob

**Found by** the model that fixed [20.223](bug-20.223-new-gaps-restart-a-repair.md), from the source. The device simulator reproduced it.

**Symptom.** A skipped blob of 2.5 times the quota was not recovered in 10 syncs, each of which followed a new blob. Without those it was.

**Cause.** A device has one request per holder, and each request has its own message IDs. A gap replaced the request for skipped records, and the end of a repair deleted all requests.

**Fix.** A request for skipped records stays while a part of its answer is stored. Other holders are asked for the new gap. If that holder is the only one, the gap waits for
one answer, which ends at pressure. I first rejected that delay, and thought that a fix needed two requests per holder. But it is bounded, and the restart was not.

**Test.** `repair::recovers_a_large_skipped_blob_while_each_sync_finds_a_new_gap`.
