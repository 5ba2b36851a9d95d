# One owner for `synced` and `sent`, and a report after every recovery

## Problem

Seven functions derived whether a device knows of every blob, from 13 stored booleans in five components, and eight places could write a loss report without a size. Each fix for relay data loss had added a flag.
Much of that state served one proof: that the answers after a loss cover every blob, so that the app need not be told. The proof was wrong. A sender that has returned to a snapshot answers like one that was
switched off ([20.72](../bugs/bug-20.72-snapshot-after-data-loss-is-not-noticed.md)).

## What a recovery tells the app

| Option | Result |
|---|---|
| Report only if a member has not answered, or admits a restore | The design of 0.3.0. It loses blobs silently after a snapshot. |
| A new ID at every open of a copy | Rejected on paper. A snapshot keeps its instance ID, a move would leave a dead member, and after a loss the entry can fork the log. |
| A register on the relay that acks do not remove | Rejected on paper. Tokens and markers are one, and the relay loses it with the rest. |
| Wait for the user after every loss | Rejected on paper. No user knows more than the devices do. |
| Always append `LostHistory` with its cause (chosen) | One entry per device and recovery, although usually nothing is missing. |

That deleted the set of members that had answered, the epoch through which the answers were complete, their encoding in a status, and the random ID of each restore with every peer's last one.
Any member with complete heads now ends a recovery. A device that awaits an original still reports at once, since the user may take long to remove it.

## Where the state lives

`Completeness` has one stored value of five enums: the heads, the recovery, the evidence since the last loss, the restore, and what a copy has yet to do. Transitions such as `handle_mailbox_loss` replace the setters,
and `verdicts.rs` has each conclusion once. Two reports stay with the history, because they accompany a range: that of a forked sender, and that of the import's omissions.

| Option for stored data | Result |
|---|---|
| Keep the seven singletons, and move only the functions | Rejected. It keeps the combinations of flags that mean nothing. |
| Convert them at the first write | Rejected. Two of the values also hold other state, so the conversion would have to precede every app call of that transaction. |
| Derive the value from the old ones while it is absent (chosen) | Nothing changes the old ones, so they stay valid until the new value is stored. Three dead fields remain. |

The cause travels to later devices in a byte of the status's trailer that 0.3.0 left zero, which is `Unrecorded`.

## Found on the way

A report was inherited only if its epoch was later than the device's last one. With a report after every recovery, two losses in one epoch would have hidden the second from a backup of the time between them.
A copy now inherits its supplier's report in any case, as a new device does. For the same reason, a second abandonment in one epoch had caused no report for discarded fragments.
`backup_from_between_two_losses_of_one_epoch_inherits_the_second_report` has the first case.
