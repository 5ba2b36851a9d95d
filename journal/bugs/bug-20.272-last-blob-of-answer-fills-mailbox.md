# 20.272 The last blob of an unread repair answer can fill the mailbox

**Found by** the model that fixed [20.180](bug-20.180-history-fills-new-mailbox.md).

**Symptom.** A new device requests large blobs from their only holder, and goes offline. After the answer, the relay refuses that holder's blobs until the new device connects.

**Cause.** An answer or a redeposit ends at pressure, but finishes the blob that it has begun. A blob above a quarter of the quota can use all the remaining room. At the default quota that takes
about 15 MiB. Without a second holder, none of its cells may be released.

**Options.**

| Option | Result |
|---|---|
| End the answer within a blob. | Not built. The next request has other cell IDs, so the repair of a blob above the pressure limit would never end. |
| Begin no blob that may not fit. | Not built. A device does not know the quota, so each request would get one large blob. |
| Begin an epoch, as for [20.224](bug-20.224-other-members-cells-block-a-mailbox.md). | Chosen. |

**Fix.** A holder's unread answer counts as a blockage if it has met pressure or the quota and has one complete message, which keeps the repair advancing. That needs no second holder.
The new epoch ends the answer, so each request causes at most one, and the quota still bounds a pair whose other member never wakes.

An answer whose first blob exceeds the quota, and a last holder's redeposit, still fill a mailbox as a pair's own copies do. The sender then sees the refusal. An epoch would restart such a blob without end.

**Cost.** One more sealed quota per request, and the uploaded part of the answer's last blob.

**Test.** `blockages::sole_holder_sends_past_its_unread_answer_but_not_past_its_own_copies` and `test_last_blob_of_an_unread_answer_blocks_no_send`.
