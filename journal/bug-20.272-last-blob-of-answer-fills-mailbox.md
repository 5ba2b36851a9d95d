# 20.272 The last blob of an unread repair answer can fill the mailbox

Open.

**Found by** the model that fixed [20.180](bug-20.180-history-fills-new-mailbox.md).

**Symptom.** A new device requests large blobs from their only holder, and goes offline. After the answer, the relay refuses that holder's blobs until the new device connects.

**Cause.** An answer or a redeposit ends at pressure, but finishes the blob that it has begun. A blob above a quarter of the quota can use all the remaining room. At the default quota that takes
about 15 MiB. Without a second holder, none of its cells may be released.

**Attempt.** None was built. An answer that ended within a blob would lose that blob's progress, because the next request has other cell IDs. Its first blob must be finished in any case, or the
repair of a blob above the pressure limit would never end.

**Test.** `test_last_blob_of_an_unread_answer_blocks_no_send` in `regressions/tests/test_stalled_delivery.py`, an expected failure.
