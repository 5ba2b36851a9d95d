# 68.2 One clone rejects a roster change that the other makes

This was the second half of [33.8](bug-33.8-vote-outlives-restore.md).

**Found by** a model that reviewed the fault model's exceptions. The simulator then showed three cases.

**Symptom.** One app is told that the change will never be made, and the device is removed all the same.

| Case | Cause | Fix |
|---|---|---|
| The copy rejects with `Restored`, and its original makes the change. | Nothing told the original. It needs no race. | The copy first claims an `Empty` entry whose ID derives from the change's. Every storage rejects the change when it applies that entry. |
| Both decide within one round trip. | The rejection's token was not followed by a read, and the claim had no token. | Each has a token confirmed, and then drains. One of them sees the other's token. |
| The clone rejects. The requesting process finds that token, takes a new ID, and makes the change. | That process sees the same as a restored device whose app has just made the request, which must proceed. | A process revokes each change that it has inherited in the same way, unless it recovers from relay data loss. |

The first two fixes passed their scripts. An oracle that takes one rejection as final then found the third case, in `lifecycle` seed 681000339.

An addition or a forced change needs no token before its claim, because the roster alone decides it. The claim is stored before that token, so a later clone fills the slot before it rejects.

**Cost.** Two more round trips for an unforced `remove` or `leave`, and one for a rejection. One epoch for each revocation.

**Not covered.** An original that runs 0.4.0 ignores a revocation. Two resumed snapshots of one process have both requested the change, so the third case remains for them. Only an epoch for every rejection would close it. So an algorithm exists, and both cases are open. Neither has a failing test.

**Test.** `cloned_changes.rs` in the simulator's tests.
