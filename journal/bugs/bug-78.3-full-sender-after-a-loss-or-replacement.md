# 78.3 A full sender of a pair never prunes after relay data loss, or after its peer is replaced

Fixed, except for blobs that were not `sent` before the loss. It is the remainder of [73.2](bug-73.2-full-sender-of-a-pair-never-prunes.md).

**Found by** a model that tested that fix on real processes.

**Symptom.** Small own blobs have filled the phone, and a reply does not fit. Its only peer has acknowledged all of them, but they stay `sent`, and `prune` frees nothing. Nothing is lost.

**Causes.**

- `delivered` did not advance during a recovery, which ends only with a drain.
- The old peer had pruned the blobs, so its successor had deferred them and asked the phone. Only a drained device served a request, and the phone may prune no blob that a member lacks.

**Fix.** `delivered` advances up to `sent` without a proof of the epoch: a member that the device does not know has joined after those blobs were `sent`.
A pass uploads the requested records that it has. If the request also names others, it gives no answer, and a drain plans the request again. No rule for pruning has changed.

**Cost.** Such records can be uploaded twice. A pass waits up to 30 s for them.

**Still open.** Blobs that were queued at the loss become `sent` only after the recovery, and so after a drain. If nothing else is prunable, the device stays full, and the recovery of its peers waits for it. A pass would have to repeat the log and to request full statuses, which was not built.

**Tests.** `full_sender_prunes_after_relay_data_loss` and `full_sender_prunes_after_its_peer_was_replaced`. `full_sender_prunes_blobs_that_were_not_sent_before_relay_data_loss` is an expected failure.
