# 13.3 A partial blob or an unread repair answer filled a dormant mailbox, and the group's sends were refused

**Found by** a model that tested the device protocol.

**Symptom.** A note stayed queued for 150 s, although a second holder had every blob.

**Cause.** Only complete copies were released. An answer's keys were stored, and it counted as filling, only once its last message was confirmed. It also needed a second holder of blobs that its sender had pruned.

**Fix.** `custody/planner/blockages.rs`. The author releases the confirmed cells of a refused copy under the usual holder rule, after a status that names the blob, and
continues the upload. So the relay has confirmed every cell of a `sent` blob. An answer's keys are stored before its upload. Under pressure it is ended and halved
until the pressure ends, within 10 s after a refusal, and entirely if the holder's own blobs are refused.

**Cost.** One singleton. A requester that is absent during a refusal must ask again. A holder does not see another member's refusal, so an answer that is complete, or
is one message above the quota, can block that member for `R`. An answer stays whole while one of its blobs has no second holder.

**Test.** `blockages.rs` in the simulator's tests, and `test_partial_blob_is_evicted_from_a_dormant_mailbox` on real processes.
