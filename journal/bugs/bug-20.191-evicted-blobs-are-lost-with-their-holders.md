# 20.191 Evicted blobs are lost with their last holder

**Found by** a model that compared the documents' caveats with the known issues.

**Symptom.** A laptop sleeps until its copies are evicted. Both holders are destroyed, and it gets a loss report instead of the blobs. Restores from older backups and forced removals do the same.
So does a `leave` that has counted a holder which was destroyed after its last answer.

**Cause.** After an eviction only the holders have the blob.

**What is fixed.** The last holder deposits the copies again once it has noticed that the others are gone ([custody](../decisions/custody.md)). That covers holders that fail weeks apart, within the quota.
An author no longer spends that quota on duplicates ([inspections](../decisions/redeposits-by-inspection.md)).

**Why the rest has no algorithm.** A phone has the tablet's statement that it holds a blob, and decides whether to release the laptop's copy, or to leave.

1. Both devices live on. The laptop sleeps for 18 months, so without releases its mailbox fills and the group can send nothing.
2. The tablet was destroyed right after that statement, and the phone will be right after its decision.

The phone has seen the same messages in both. A newer statement only moves the moment. A third required holder moves the limit by one device, and ends eviction in groups of three.

**Default.** A release needs two holders. The laptop is `waiting`, and names them, for as long as they are members. After their forced removal it reports exactly those blobs as lost.
`handover`, unlike `leave`, needs an answer that follows the call. The [fault model](../../docs/fault-model.md#blobs-and-their-holders) has the case.

**Test.** `inspections::waits_for_evicted_blobs_whose_holders_are_destroyed_and_then_reports_them_lost` and `test_evicted_blobs_are_reported_lost_with_both_holders`.
