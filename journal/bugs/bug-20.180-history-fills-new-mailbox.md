# 20.180 History filled the mailbox of a new, offline member, and blocked every send

**Found by** a model that tested the device protocol.

**Symptom.** The only holder of over 64 MiB of its own blobs added a device that stayed offline. Every later `send` of the group was refused until that device connected.

**Cause.** An author uploads such history unasked, ahead of its new blobs, and nothing ended that upload. Without a second holder none of it can be released. A repair answer made a
smaller mistake of that kind: it sent one more message after the mailbox was under pressure, which with a large blob filled it.

**Fix.** The upload of history ends at pressure, also within a blob, and the new device requests the rest (`outbox.rs`). At most a sixth of the confirmed cells, or one batch, is in flight.
An answer begins no further message under pressure.

**Cost.** A new device needs a holder to sync once more for history above 48 MiB. The first 6 MiB of history take about 20 more round trips. One more singleton in the device entries of version 3.
New blobs have the last quarter of the quota. An answer or a redeposit finishes the blob that it has begun, which can use that quarter ([20.272](bug-20.272-last-blob-of-answer-fills-mailbox.md)).

**Test.** `history_above_the_quota_blocks_no_send_to_a_dormant_new_device` in the simulator's tests, and `test_history_above_the_quota_blocks_no_send_to_a_new_device` on real processes.
