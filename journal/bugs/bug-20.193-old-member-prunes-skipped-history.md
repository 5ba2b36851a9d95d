# 20.193 A member on 0.2.0 prunes blobs that another has reported as lost

**Found by** a model that compared the documents' caveats with the known issues.

**Symptom.** A new device skips pruned history. Its only holder wakes on 0.2.0 and prunes, and the history never arrives.

**Cause.** Release 0.2.0 takes every acknowledgment for a receipt ([2.3](bug-2.3-loss-report-counts-as-possession.md)). It also ignores the predecessor that orders a copy's blobs across its IDs
([4.3](bug-4.3-order-across-ids.md)), and the relay's loss notices ([20.51](bug-20.51-partial-erasure-is-not-noticed.md)).
Its statuses name the headers of 0.1.0 as received blobs ([20.186](bug-20.186-pruned-headers-count-as-received.md)), so until its upgrade their last holder can prune them or get `safe to wipe`.

**Attempt.** All are fixed in the device that prunes or receives, so only its upgrade fixes them there. The new device could withhold its acknowledgments after a skip. They are cumulative, so
no later blob would become `delivered`, and its sender would upload them again.

**Fix.** The protocol has version 3, so the relay refuses the programs of 0.2.0. It refuses those of 0.3.0 too, which have the same version 2. Cells, slots and mailbox addresses are
unchanged, so peers keep writing to a dormant device, which reads everything after its own upgrade. A status that 0.2.0 has left in a mailbox supplies heads, but permits no `prune` and ends no recovery.
Release 0.3.0 did not store which release a status was from. In a group with a copy or a skip, its successor therefore asks each member again.

**Cost.** The relay's upgrade is a full stop, and each device is offline from then until its own upgrade. The decoders stay, in `message/encoding.rs`. A tagged encoding would have
needed them too, beside a second one.

**Tests.** `regressions/tests/test_upgrade_refusal.py` and `test_upgrade_stored_data.py`.
