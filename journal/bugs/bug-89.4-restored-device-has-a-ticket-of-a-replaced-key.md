# 89.4 After a root rotation, a restored device cannot wake a peer

**Found by** a model that tested the fix of [43.3](bug-43.3-notifier-keys-are-not-rotated.md) on real processes.

**Symptom.** The peer got no push until it synced for another reason. Nothing was lost.

**Cause.** A renewal keeps the ticket's ID, so the peer did not publish it in its slots. The backup found only the ticket of the replaced key there.

**Fix.** A device also publishes the first ticket of each notifier key.

**Cost.** One slot of 16 KiB per registered device and root rotation.

**Remainder.** The published ticket expires after 180 days, so a backup whose own ticket has expired too finds no valid one.
Publishing every renewal would end that, but slots are never released: 8 million devices would add 1.6 TB a year, before replication.

**Test.** `test_restored_device_wakes_a_peer_after_a_root_rotation` in `regressions/tests/test_root_rotation.py`. For the remainder, the simulator's `restored_device_wakes_a_peer_whose_first_ticket_has_expired` is an expected failure.
