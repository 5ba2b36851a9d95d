# 68.1 After relay data loss, a repeated seal forks the log

Fixed if the sealing device stays connected. Open otherwise.

**Found by** a model that wrote a test of the default of [33.5](bug-33.5-abandonment-gives-sent-in-ended-epoch.md).

**Symptom.** A phone removes a tablet and disconnects at once. The relay loses its data. When the phone returns, both report `forked`, although nobody has changed the roster since.

**Cause.** The phone has no token in the new epoch, so it drains its old mailbox once more, which seals it. Only afterwards does it repeat the entry. The recovering tablet finds a seal without an entry, and claims that slot with an `Empty` one. A loss that takes the slot and spares the seal has the same effect.

**Fix.** A recovering device reads the slot for 10 minutes before it claims it. The timer is stored, so short syncs reach its end.

**Cost.** Those 10 minutes, in `draining`, if no member knows the entry.

**What remains.** The phone can disconnect between the seal and the claim. The final drain could first repeat the entry, at one more round trip on each connection that continues one. That was not built.

**Test.** `repeated_seals.rs` in the simulator's tests, whose last test is an expected failure.
