# 87.2 A new device gets no blob while a member is dormant

**Found by** a model that recorded a family's load on real processes. The fixes of 30.3, 30.16 and 57.3 had caused it. No release has it.

**Symptom.** A group has once deleted a blob. A restored phone adds a desktop, or a member does so after relay data loss. The desktop's inbox stays empty, or ends at the deleted blob, until a dormant member has synced.

**Cause.** A device without the heads keeps every deletion in quarantine. Its inbox waited for those of its adder, and it deferred the others only during a recovery of its own. It also looked at a quarantined gap again only if the number of missing records changed, and not when a later blob arrived.

**Fix.** It admits the deletions whose digests are in its reservation, which precedes the addition. An adder omits those digests while its epoch is unproven and an own deletion is not `sent`. The wait ends after the adder's upload, and the remaining deletions are deferred once a member has answered that it lacks the heads.

**Cost.** One slot read. If the relay has lost the reservation, an outdated member can supply a [deleted blob](bug-30.16-new-device-gets-deleted-blob.md).

**Test.** `test_new_device_during_recovery.py`. In the simulator's tests, `new_device_gets_the_blobs_that_follow_a_deletion_during_a_recovery` and `new_device_without_heads_gets_the_blobs_of_its_adder_and_no_deleted_one`.
