# Deferred history

## Problem

A new device must not wait for a dormant member before it delivers the blobs that were sent to it ([13.1](../bugs/bug-13.1-new-device-waits-for-dormant-member.md)).
So 0.3.0 skipped pruned history after 6 s, and reported it as lost. That was a guess. Under load with roster churn, a device reported 89 blobs as lost,
and all 89 arrived from 0.43 s later on, after their sender's later blobs. The oracle had an exemption for skips. Without it, 20 of 600 `lifecycle` schedules had a false report.

## Options

| Option | Result |
|---|---|
| Wait for every member. | Owed blobs wait as long as any member sleeps, which can be 18 months. |
| Discard late blobs. | The order holds, and history is lost because its holder was silent for 6 s. |
| Deliver all history as backfill. | Every join gives up the order, not only one with a skip. |
| **Say what is known:** `Deferred`, and then `Backfill` or `Lost`. | Chosen. Apps get two more kinds of entry. No message changes. |

No rule can do better while the only holder is silent, because a dormant holder and a destroyed one look the same. Even a `Lost` entry is not final,
since a backup may be restored later. Its blobs then arrive as backfills.

## Decisions

- **A copy stays `waiting`.** That a member has pruned a record proves that it precedes the copy's new ID, and says nothing about its original. So everything that a copy
  skips counts as owed. A deferral that it has inherited keeps its reason. The cost is a needless wait for a backup from before its original's first sync.
- **An abandonment defers too.** It is no answer. Its reason is stored, because a new epoch discards all answers and would otherwise resume the wait.
- **The state has the open numbers, beside the last record of each gap.** A holder that has pruned the start of a deferred range supplies only its end. The remaining part
  then becomes a gap of the same deferral, without a second entry.
- **An entry names only numbers that are certainly missing.** The prototype named the whole range since the last acknowledged ancestor. For a restored device that is
  usually the whole stream, including blobs that it has, so an app could not match backfills to deferrals. A real fork can now bring a backfill with a number outside the entry.
- **The ranges that 0.3.0 has skipped stay `Lost`.** Its storage does not say which reports had all answers. Deferring them all would report each real loss a second time,
  and would make restored devices wait for blobs that they were told of long ago. They are still requested, and arrive as backfills.

## Found on the way

A gap got no entry if an earlier report had named its numbers. That is right only without a fork. If the earlier blobs had arrived since, the loss of another
branch with their numbers was silent (`reports_the_loss_of_a_fork_with_a_backfilled_number`). A new blob of such a branch was also marked as recovered.

## Checks

The oracle's exemption is deleted, and `oracle/deferrals.rs` has the new rules, each with a test that makes it fail. 1,500 `lifecycle` and 800 `relay-wipe` schedules passed in the first sweep.

## Beside members that sleep for good

Every round of a schedule ended with all members online, so no check saw a wait that only a dormant member ends ([31.1](../bugs/bug-31.1-new-phone-lacks-notes-of-dormant-author.md), [31.2](../bugs/bug-31.2-second-replacement-hides-notes.md), [31.7](../bugs/bug-31.7-pruned-history-blocks-synced.md)).
Half of the schedules with roster changes now end with a phase in which members fall asleep, while the others send, prune, add devices and replace them without force. After each step every online member must be `synced`, with every `sent` blob that another holds.

**Invariant.** A record precedes a device only if a member has pruned it, or has skipped it before it could have been uploaded for that device. That is no proof of possession, and no holder rule uses it.

| Option for passing the proof on | Result |
|---|---|
| Count each member's `lost_seq`. | Unsound on paper: a member can lose a blob that was sent to the new device too. |
| Put it into the repair answer. | Built first. 17 of 750 seeds failed: an old phone with nothing to hand over is safe to wipe before it has answered, or the removal preceded the deferral. |
| **Put it into the full status,** with the epoch of each stream's last skip. | Chosen. The adder's first status has it. |

A wrong guess: defer all such history after 6 s. A device requests deferred records only while it has no gap, so one that found newly evicted blobs at each sync never got a large blob
(`completes_a_large_answer_while_later_blobs_are_evicted`). History that blocks nothing is now deferred only when it is all that the device waits for.

History that nobody has pruned is still not deferred. A device whose adder has just gone offline would otherwise be `synced` with an empty inbox.
