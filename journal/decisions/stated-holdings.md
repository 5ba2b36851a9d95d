# Only a device's own statement makes it a holder

## Problem

A device kept one `acknowledged` watermark per member and branch. It never decreased, and any member's aggregate raised it. The holder rule read it
as possession, so hearsay about a storage that a restore had replaced could justify a release or a `leave`
([20.341](../bugs/bug-20.341-undetected-copy-counts-as-its-original.md)). The pruned watermark had the same flaw
([20.310](../bugs/bug-20.310-removal-of-original-after-copy-pruned.md), [20.311](../bugs/bug-20.311-removal-of-offline-original-after-copy-pruned.md)).
`prune` distrusted hearsay only once it had heard of a copy or a skip, and that news could come late ([13.1](../bugs/bug-13.1-new-device-waits-for-dormant-member.md), [20.35](../bugs/bug-20.35-prune-after-copy-has-left.md)).
Each earlier fix had added a case in which hearsay did not count.

## Design

| Rule | Reason |
|---|---|
| A member's own report or original raises its *stated* record. An aggregate raises only `acknowledged`. | Lowering `acknowledged` does not last, because the next aggregate raises it again. |
| Its newest full status replaces what it has stated and pruned, and its claims of records that this device lacks. | The storage behind an ID can change. |
| A release, `leave` and a handover count a member only through its stated record. `delivered`, uploads and `prune` use `acknowledged`. | Members acknowledge to the author only, so `prune` on statements would need every pair to exchange statuses. |
| A takeover without a stated keeper polls the members that an aggregate names. The second round of a holder check is full. | Only then does a recipient need another recipient's statement. |
| A copy presumes nothing about its original's pruning. | It cannot know who pruned. |
| In every group, `prune` needs a full status of each member since this device joined. | That needs no news of copies or skips, so the all-zero ID that announced a skip is gone. |
| A handover needs each poll confirmed. | A member whose poll was refused still counts the wiped device. |

## Options

| Option | Result |
|---|---|
| Count only the heads of the last full status. | Every later blob would be `exclusive` until another poll. |
| Select the members of a holder check by their statements. | In a prototype, one blob in a group of 50 with dormant members took 241 control cells. The limit is 150. |
| Let every newest full status lower a statement, and poll at once. | A mailbox has no order. A laptop that wakes to its peer's full status and later blobs often reads the status last. It then counts those blobs as `exclusive`, and cannot `leave` until that peer syncs again. |
| **Lower it unless the status may only have been overtaken.** | Chosen. Only an original or a partial report of the same epoch can overtake it, and those name only the two devices' own streams. If the sender is known to have a copy, or names a gap in that stream, the status counts anyway, and a poll follows with the next acknowledgment. |
| Store a fourth watermark in each branch. | It changes the stored streams. |
| **Store a statement only while it is below the acknowledgment, under its own key.** | Chosen. Earlier entries need no conversion, and a blob usually causes no further write. Starting them at 0 instead would make every holder deposit its blobs again. |

A restore that no token reveals, and of which no member knows, stays invisible until the copy names a gap or sends the full status of a later epoch. Until then
it looks like a holder that was destroyed after its last statement.

## Cost

Control cells in the simulator's traffic tests, before and after:

| Case | Before | After |
|---|---|---|
| One blob in a group of 50, with 0, 1 and 15 dormant members | 98, 97, 83 | 98, 97, 83 |
| Per copy at one blob a second in a group of 50, with even and skewed senders | 0.118, 0.133 | 0.118, 0.133 |
| A week in a quiet group of five with an evicted member | 3.8 | 3.8 |

- A new device cannot prune beside a member that has been dormant since its join.
- A directory of 0.1.0 or 0.2.0 prunes no blob until every member has synced with this release.
- Removing a destroyed original needs force while a member lacks blobs that the copy has pruned.

## The aggregate for `prune`

An author sent a recipient the aggregate only while that recipient had acknowledged its head. An author with a new blob at each sync never saw that, so in a group of
three its recipients pruned 0 of 4 delivered blobs. It now sends the aggregate whenever the least acknowledgment rises, and they prune all 4.

## Tests

`holders.rs` and `holders/` in the simulator's tests, and `regressions/tests/test_upgrade_refusal.py` for what 0.3.0 has stored.
