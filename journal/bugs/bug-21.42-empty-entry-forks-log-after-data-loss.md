# 21.42 A member that stops while it follows a roster change forks the log after relay data loss

**Found by** a model, in an exhaustive search of the states of 20.127.

**Symptom.** A laptop read a `Leave` and went to sleep. A phone claimed the `Empty` entry after it, and the relay lost its data. The laptop woke first, and every device had to be linked again.

**Cause.** A member claimed an `Empty` entry before it had looked for a loss. The test of the fix found a second place: a process remembered a seal from its previous connection, found the slot empty, and
took that for a seal without an entry. That needs no `Leave`.

| Option | Result |
|---|---|
| Every member derives the same `Empty` entry | Rejected on paper. The remaining members share no secret that the departed device lacks. |
| Only one fixed member claims it | Rejected on paper. That member may sleep for 18 months. |
| Recover in the epoch of the `Leave` (chosen) | A recovery already waits until every member has answered in the epoch, which proves that none has a later one. |

**Fix.** A member claims the entry only while its current mailbox is checked and it may report `sent`, or for a change of its app (`must_replace_secret`). It drops an open claim with its connection. A seal that only an
ended connection has reported is forgotten once the slot is found empty.

**Cost.** The entry after a `Leave` follows the drain of the old mailbox and one more subscription. During a recovery, a modified departed device can fill or seal that epoch's mailboxes, but not read them.
No wake ticket is renewed meanwhile, since that device could read its slot.

**Test.** `member_that_stops_at_any_step_after_a_leave_does_not_fork_the_log` in `sorrel-simulator/tests/simulation/departures.rs`. One `relay-wipe` seed of five now has departures.
