# 31.6 After relay data loss, a group with a dormant member gets no `sent`

Open.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** After erased disks, a restore that lacks no blob, or [21.41](bug-21.41-repaired-damage-starts-a-recovery.md), each of 19 groups with a dormant member still had no `sent` after 120 s. The 31 others did. Running recipients get the blobs. Deletions wait too.

**Cause.** The dormant member may have ended the epoch just before the loss, which took the seal. A confirmed copy would then be in a mailbox that nobody reads again.

**Attempt.** "Try a recovery that does not wait for restricted members" omitted the members without the right to change the roster, and is reverted. Such a member still ends an epoch when it leaves, continues as a copy, or finds a mailbox sealed or full. The simulator then showed a `sent` blob that it never read. So every member could have changed the roster.

To omit them, every device would have to read its earlier mailboxes again after a loss, and the sender would have to know that the dormant one runs such a release. That was not built. It helps only a group whose dormant members are all restricted.

For any other member the sender and the relay have the same bytes in these executions:

1. The laptop sleeps, and the relay loses its data.
2. The laptop removes the sender while all others are offline, and sleeps. The relay loses its data.

Only the laptop and the relay have stored that removal. `sent`, `synced` or a deletion ([30.3](bug-30.3-removed-device-erases-notes.md)) would be a wrong answer in the second, so the first waits too.

An independent model upheld this for a loss of all shards. It does not cover a recorded loss that spares the shard of the next roster slot: if that slot is empty, nobody has ended the epoch. That was found by reading, and not built, for these reasons:

- Any running member whose mailbox is intact already ends the wait (`waits_for_no_dormant_member_if_any_running_member_has_an_intact_mailbox`). So it would help only if all running members have lost theirs.
- A loss notice names only the subscribed mailbox's shard, and a slot has no read key. The answer to a slot's read would need a new field.
- A surviving marker in a peer's unsealed mailbox needs no such field, and proves nothing: a shard that continues from one replica can have the marker and lack the later seal.

**Test.** `test_new_blob_becomes_sent_beside_a_dormant_member`, an expected failure. `no_blob_is_sent_after_a_loss_beside_a_dormant_restricted_member` fails with the attempt.
