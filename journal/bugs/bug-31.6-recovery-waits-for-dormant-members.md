# 31.6 After relay data loss, a group with a dormant member gets no `sent`

Open.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** After erased disks, a restore that lacks no blob, or [21.41](bug-21.41-repaired-damage-starts-a-recovery.md), each of 19 groups with a dormant member still had no `sent` after 120 s. The 31 others did. Running recipients get the blobs. Deletions wait too.

**Cause.** The dormant member may have ended the epoch just before the loss, which took the seal. A confirmed copy would then be in a mailbox that nobody reads again.

**Attempt.** None was built. If every device read its earlier mailboxes again after a loss, such a copy would arrive. But a device that the dormant member has removed would then get `sent`, and [30.3](bug-30.3-removed-device-erases-notes.md) needs the same proof for deletions. The wait can omit members without the right to change the roster.

**Test.** `test_new_blob_becomes_sent_beside_a_dormant_member`, an expected failure.
