# 68.1 After relay data loss, a repeated seal forks the log

Fixed if a member repeats the entry within a day. Open otherwise.

**Found by** a model that wrote a test of the default of [33.5](bug-33.5-abandonment-gives-sent-in-ended-epoch.md).

**Symptom.** A phone removes a tablet and disconnects at once. The relay loses its data. When the phone returns, both report `forked`, although nobody has changed the roster since.

**Cause.** The phone has no token in the new epoch, so it drains its old mailbox once more, which seals it. Only afterwards does it repeat the entry. The recovering tablet finds a seal without an entry, and claims that slot with an `Empty` one. A loss that takes the slot and spares the seal has the same effect.

**Fix.** A device that has noticed a loss, and has no proof of its epoch, keeps reading that slot. It is `waiting`, and names its peers. It claims the slot after a day, or once the app changes the roster or abandons a member.
With each read it probes the fork signal, because `forked` members cannot tell it through a sealed mailbox (`notes` seed 81009754).

**What remains.** The members that know the entry can be dormant for longer. A wait without a timeout was built and landed, and closed that. But `last-holder` seed 5 then showed a last holder that never deposited its blobs, since all who could have ended its epoch were destroyed. And in `relay-wipe` seed 6860014513 a device waited for good beside `forked` members. A reported fork is the smaller harm. The phone could also repeat the entry before its final drain, which would leave only the loss that spares the seal. That closes a window of a few round trips, and costs one in each final drain, so it was not built. A wait until each member has stated in a slot that it knows no entry would be exact. But the running members could exchange nothing for as long as one is dormant, and the last holder's case would remain.

**Cost.** Such a device uploads nothing for up to a day.

**Test.** `repeated_seals.rs` in the simulator's tests, with an expected failure for the longer sleep.
