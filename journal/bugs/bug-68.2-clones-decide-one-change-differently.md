# 68.2 One clone rejects a roster change that the other makes

Fixed, unless the original runs 0.4.0. This was the second half of [33.8](bug-33.8-vote-outlives-restore.md).

**Found by** a model that reviewed the fault model's exceptions. The simulator then showed three cases.

**Symptom.** One app is told that the change will never be made, and the device is removed all the same.

| Case | Cause | Fix |
|---|---|---|
| The copy rejects with `Restored`, and its original makes the change. | Nothing told the original. It needs no race. | The copy first claims an `Empty` entry whose ID derives from the change's. Every storage rejects the change when it applies that entry. |
| Both decide within one round trip. | The rejection's token was not followed by a read, and the claim had no token. | Each has a token confirmed, and then drains. One of them sees the other's token. |
| The clone rejects. The requesting process finds that token, takes a new ID, and makes the change. | That process sees the same as a restored device whose app has just made the request, which must proceed. | A process revokes each change that it has inherited in the same way, unless it recovers from relay data loss. |
| Both are resumed from one snapshot of memory, so neither has inherited the change. | The same. | Each other rejection first claims a *decision slot* that derives from the change's ID, and so does each claim under a new ID. The loser follows the winner: it rejects, or revokes. |

The first two fixes passed their scripts. An oracle that takes one rejection as final then found the third case, in `lifecycle` seed 681000339.

An addition or a forced change needs no token before its claim, because the roster alone decides it. The claim is stored before that token, so a later clone fills the slot before it rejects.

An epoch for every rejection was the other option for the fourth case. It would seal every mailbox for each rejected `remove`. And a recovering device may claim no entry, so it would have had to wait, with a later forced removal queued behind it.

**Cost.** Two more round trips for an unforced `remove` or `leave`, and two for a rejection. One epoch for each revocation, and a slot of 16 KiB for each other rejection. The same slot for a change that is made under a new ID.

**What remains.** An original that runs 0.4.0 reads neither a revocation nor the slot. The only entry that ends its change has the change's own ID, and it reports that as made. So no write of the copy stops it. The copy of such a directory has the same bytes and mailboxes in these executions:

1. The original rejects the change, tells its app, and is destroyed.
2. The original is paused before its decision, and later makes the change.

To make the change is wrong in the first, and to reject it is wrong in the second. A wait never ends in the first, and would block the forced removal of that original. It needs a change that was pending in a backup of 0.4.0. The default is the rejection, which removes no device.

Relay data loss can also take a decision slot, which no device repeats.

**Review.** An independent model has refuted the remainder, because only the order of the queue makes the wait block a removal: the copy could set the inherited change aside as pending until no other ID of its directory is a member, and then report what the log shows, which is right in both executions and is left to try.

**Test.** `cloned_changes.rs` in the simulator's tests. `test_original_of_release_0_4_0_does_not_make_the_change_that_its_copy_has_rejected` is an expected failure.
