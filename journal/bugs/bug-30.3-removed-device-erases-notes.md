# 30.3 A removed device erases the notes of every member

**Found by** a model that tested permissions, on real processes.

**Symptom.** `remove` had returned. The removed device then ran `delete`, beside a node that was cut off or after relay data loss. A dormant laptop erased the notes, and the remover fetched that deletion and erased them too.

**Cause.** Only the relay's seal kept a removed device's records out, and a deletion took effect as soon as its signature was valid.

**Fix.** A received deletion waits in a quarantine until the device has proof that its author was a member when the group got it. [The decision](../decisions/deletion-quarantine.md) has the rule and the alternatives.

**Cost.** One token write and one round trip per recipient and batch of deletions, and one more stored copy of each list for that time. During a recovery no deletion is signed or applied, so it waits for a dormant member like `sent`.
[49.1](bug-49.1-headless-remover.md) has a further case. 
**A member of 0.4.0** applies such a deletion and forwards it, and the others took it for a witness. Now the remover stores its target's last number in the snapshot and on its disk, and [a higher one is void](../decisions/deletion-quarantine.md#members-of-040). That costs one slot read for the deletions of a former member. An unsent deletion of 0.4.0 that has reached a member, but not the remover, is void too.

**Open.** Nothing can protect the member of 0.4.0 itself. A device that joins after the removal has no key of the snapshot. A remover of 0.4.0, without the heads, or after relay data loss does not know the number, and a dormant member cannot read it once the relay has lost the slot. In those cases the forwarded deletion looks like one that only the forwarder has got in time.

**Review.** An independent model has upheld the remainder for the member of 0.4.0 itself and for a remover that does not know the number, but one more stored fact decides the two other cases: a welcome could carry the last numbers, and a remover could claim its snapshot again after relay data loss, which is left to try.

**Test.** `test_removed_deleters.py`, whose laptop of 0.4.0 is an expected failure, and `removed_deleters.rs` in the simulator's tests. The `deletion` profile has removed devices that go on deleting, and the oracle's rule "removed deleter".
