# 20.223 New gaps restart the repair of a large blob

**Found by** a model that tested recorded histories, from the source. The device simulator reproduced it.

**Symptom.** Beside a sender whose blobs were evicted, a device received about 25 MB of a 4 MB blob in 20 syncs, and never the blob.

**Cause.** Each request has its own message IDs. A new gap replaced the open request, and records from another holder withdrew it.

**Fix.** A request stays while a part of its answer is stored and it still overlaps a gap. It is not withdrawn for a supplier that lacks one of its records.

**Cost.** That holder is asked for the new gaps only after its answer. A new gap still replaces a request for records that were reported as lost ([20.253](bug-20.253-new-gaps-restart-a-recovery.md)).

**Test.** `repair::completes_a_large_answer_while_later_blobs_are_evicted` and `completes_a_slow_answer_while_later_blobs_are_evicted`.
