# 92.2 Members wait for the blobs that a restored backup withholds

**Found by** a model that tried to break the fix of [33.2](bug-33.2-key-from-earlier-release-gives-two-blobs.md) on real processes.

**Symptom.** A backup of 0.3.0 queues a keyed blob, connects once beside offline peers, and goes offline. Every member is `waiting` for that blob until the backup returns.

**Cause.** A regression from that fix. The first status of an epoch names all own records, and the predecessor of a new ID's first one, also if they are in the outbox.

**Fix.** While it withholds blobs, a copy names its own records only as far as they are uploaded, acknowledged or continued by its original, and no own predecessor.

**Test.** `test_members_do_not_wait_for_the_blobs_that_a_backup_withholds`.
