# 68.1 After relay data loss, a repeated seal forks the log

**Found by** a model that wrote a test of the default of [33.5](bug-33.5-abandonment-gives-sent-in-ended-epoch.md).

**Symptom.** A phone removes a tablet and disconnects at once. The relay loses its data. When the phone returns, both report `forked`, although nobody has changed the roster since.

**Cause.** The phone has no token in the new epoch, so it drains its old mailbox once more, which seals it. Only afterwards does it repeat the entry. The recovering tablet finds a seal without an entry, and claims that slot with an `Empty` one. A loss that takes the slot and spares the seal has the same effect.

**Fix.** A device that has noticed a loss, and has no proof of its epoch, keeps reading that slot. It is `waiting`, and names its peers. It claims the slot once the app changes the roster or abandons a member.

A first version waited for 10 minutes. That still forked the log if the phone disconnected between its seal and its claim.

**Cost.** Such a device uploads nothing until a member that knows the entry has synced. If every member runs and none knows it, as after a snapshot of its author, they wait for a roster change.

**Test.** `repeated_seals.rs` in the simulator's tests.
