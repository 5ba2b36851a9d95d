# 30.12 A device is `synced` without a `sent` blob or its deletion

**Found by** a model that tested deletions on real processes.

**Symptom.** A full mailbox refused a blob, and then another device's deletion of it. The author reported `sent`. The recipient was `synced`, and had an entry for neither.

**Cause.** The author skipped the copy of an erased record and counted it as confirmed. That is sound only for its own deletion, which follows in the same stream.

**Fix.** Such a record is `sent` only once each recipient's mailbox has a status that names it, so the recipient sees the gap. The author also uploads that deletion, if there is room.

**Cost.** One status and one copy of the deletion per recipient, in this case only.

**Test.** `test_refused_deletions.py`, and `deletion_transfers.rs` in the simulator's tests. The oracle's rule for `synced` no longer exempts a blob that was deleted before it was `sent`.
