# 20.341 An undetected copy counts as a holder of its original's last blob

**Found by** the `lifecycle` simulation, seed 44000259 at 85c1dbca.

**Symptom.** An author uploads a blob to one peer, and is destroyed before its marker or a token reaches the relay. The blob is not `sent`. An earlier backup is restored twice.
The first copy finds no foreign token and keeps the ID; the second takes a new one. The peer alone holds the blob, but does not count it as `exclusive`, and releases its redeposit.
The copies fetch the blob once they exchange statuses with that peer. It is lost if the peer is wiped before that.

**Cause.** A record from its author raises that author's `acknowledged` watermark. The join of a copy makes the author `is_replaced` only until the next full status under its ID.
The undetected copy sends that status. Watermarks never decrease, so the original's watermark then counts for the copy.

**Attempt.** Two changes were examined, and neither was implemented:

- Lowering the watermark at that status does not last, because the lags in other members' statuses raise it again.
- Counting only the heads of the last full status would make every later blob of a cloned author `exclusive` on its recipient until another full status. That needs new polls and stored heads.

**Fix.** Only a member's own statement makes it a holder, and its newest full status replaces that ([stated holdings](../decisions/stated-holdings.md)). No aggregate raises it again, and an
author's later blobs raise it without a poll.

**Tests.** `holders::counts_a_blob_as_exclusive_that_an_undetected_copy_of_its_author_lacks`, `keeps_the_redeposit_of_a_blob_that_an_undetected_copy_of_its_author_lacks`, and, with one restore,
`holders::statements::counts_a_blob_as_exclusive_that_the_next_full_status_of_its_author_omits`.
