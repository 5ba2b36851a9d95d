# 48.1 A backlog above the free space stalls behind evicted blobs or a roster change

Fixed, except in a browser, and for one case of lost blobs. It is the remainder of [31.3](bug-31.3-backlog-exceeds-free-space.md).

**Found by** the model that fixed that bug, from its design.

**Symptom.** A device's oldest blobs were evicted, and the newer ones in its mailbox exceed its free space. It gets no blob until it has room for the mailbox. Nothing is lost.

**Cause.** A device requests repair only once it is drained, and its portions stay orphans until the repair.

A second model showed another case, as 49.8. A pass reads only the oldest undrained mailbox, so after a roster change it misses the acknowledgments that would let it prune a portion (the limit of 20.333). That stalls even a pair whose phone was replaced.
A browser states no free space, so there only `maxDatabaseBytes` causes portions.

**Fix of the gap.** A pass knows the lowest skipped record of each stream. It asks one member per pass for the records below it, and until they arrive it stores only the first message behind them. A new device defers such a gap at the next pass, if it is pruned history.

**Fix of the roster change.** A pass continues through the mailboxes of all later epochs, with one order for all. No token there replaces the checkpoint of the undrained one. Its polls also acknowledge the streams of third devices, which makes a member answer with a full status. So the device prunes on each member's own word, also if the author sleeps or has left.

**Cost.** A pass downloads all undrained mailboxes. A gap costs up to two more passes. A member that hears from the device in the new epoch releases nothing from the old mailbox. A member of 0.4.0 answers no such poll in full.

**Fix of lost blobs.** A pass reports a gap as lost under the invariant in `portions.rs`: it has read every mailbox, every member has answered that it lacks the gap, and no skipped message may have one of its records, a deletion, or a record of an earlier ID.
A skipped transfer of several records counts unless a member without a copy has sent it, whose answer names all that it has. Until the report, the messages behind the gap stay skipped. Stored as orphans, they had left no room to apply them.

The other members are then usually backups, which lack the backlog too, and acknowledge none of it before their own loss report. So a pass uploads the records that they request, and its polls say that it lacks the ends of its own loss reports. Such an interim answer names every branch of that stream, and needs the same proof.

**Still open.** One case of lost blobs, by reading and without a test: transfers of a former or restored member behind the lost blobs must all be stored before the report, and may exceed the free space. A browser states no free space, and its reserve is too small for an estimate.

**Tests.** `portions::*`, and the profile `sized-disks`. `test_browser_receives_a_backlog_above_its_quota` is an expected failure.

**Untraced.** On 75671129, `sized-disks` seeds 81058813, 82023125 and 82027859 of 5,200 fail with "stalled portions". They pass on 76366905, so 0f339603 is the suspect, for its change or for its stricter check. They have no test.
