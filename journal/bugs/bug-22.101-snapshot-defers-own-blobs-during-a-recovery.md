# 22.101 During a recovery, a snapshot from before the first sync defers blobs that were sent to it

**Found by** a model that tested the fix of [21.224](bug-21.224-unsynced-snapshot-defers-own-blobs.md), in 31 of 512 scripted variants.

**Symptom.** As in 21.224, but the snapshot returns before its peers have recovered from the relay's data loss. It keeps its ID, and its inbox has
`Deferred`, a later `Blob`, and then the earlier blobs as `Backfill`. Those were sent to that ID, so they must arrive in order.

**Cause.** The author's status proved the restore: it named acknowledgments that the storage had never sent. But a device looked for that proof only
after it had noticed a loss, and this one had no token to miss. The fix of 21.224 added an inherited loss report as a second sign, which a peer has only
once its recovery has ended. By then the skip had raised the device's head, and the proof was gone.

**Fix.** A device looks for the proof throughout its initial sync, the only time in which it skips history. It does so in every status that is addressed to its ID,
also of an earlier epoch or a former member, because those too report what was pruned.

**Rejected.** Looking at all times passes the same tests. On an intact relay, tokens already decide between two running clones, and a second mechanism adds nothing.

**The other results of those variants.**

- With the oracle's rule for deferrals disabled, 14 of the 31 had ended in `false loss`. That message did not repeat. With every deferral permitted, 14 end `synced`
  without the deferred blobs, and the one that was traced has no `Lost` entry. They all need the forbidden deferral, and pass with the fix.
- 64 stay `NotInGroup`. The snapshot has never read its welcome, the relay has lost that, and the script has erased every member's tokens, so none notices the loss and repeats the log.
  The device cannot tell that from never having been added, and the members cannot tell it from a dormant device. It waits, as the fault model says.

**Test.** `snapshot_that_returns_during_a_recovery_waits_for_the_blobs_of_its_original` in `sorrel-simulator/tests/simulation/wipes.rs`.
