# 21.220 `leave` is refused for blobs that every member has received

**Found by** a model that tested departures.

**Symptom.** A device joins while one member is dormant, and the other prunes. Its `leave` and `handover` fail until the dormant member syncs. The same holds for any member after the upgrade
of a group that has had a restore. Release 0.3.0 allowed the first case.

**Cause.** A member's acknowledgments may stand for deferred blobs until it has sent this device a full status. So the blobs need a keeper, and the other member has pruned them.

**First attempt.** That pruning proves the receipt only if the pruner knew the dormant member at the time, which no status says. Commit 3e152846 stored what each peer had pruned since its first status, and passed the test.
It was reverted, because it lost a blob (24.23, `lifecycle` seed 260002619, 1 of about 9,000). The first status named two branches of one stream, and the difference between them counted as a later pruning.
A backup that keeps its original's ID could also prune without knowing the member. A sound proof needs the pruner to report the epoch of its pruning.
`pruning_on_both_sides_of_a_backfill_proves_no_receipt_by_a_later_member` and `pruning_before_a_member_has_joined_proves_no_receipt_by_it` must keep passing.

**Fix.** The member that could prune says so itself. For each branch, its full status names the members that have been silent since the recipient joined, and whose acknowledgments it knows to be receipts. The invariant is in `peer_table/receipts.rs`: the sender applies the rule of `prune` to one member, the blobs are named by a hash, and nobody passes a receipt on. It only spares a blob the need for a keeper.

**Cost.** Up to 19 bytes per branch in such a status. A pruner of 0.4.0 names no receipts. After the upgrade of a group that has had a restore, no member knows the dormant one's losses, so that wait is needed.

**Tests.** `new_device_counts_no_blob_as_exclusive_that_every_member_has_received` and `new_device_leaves_beside_a_dormant_member_and_a_pruner`.
