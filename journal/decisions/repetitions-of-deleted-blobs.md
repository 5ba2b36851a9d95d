# Repetitions of deleted and replaced blobs

A restored app can repeat an idempotency key and its bytes. Each recipient marks the blob that it applies later as a `Duplicate`.

## A replacement that is a repetition (30.2)

| Option | Result |
|---|---|
| Discard the replacement when it is signed, if the blob may be a repetition. | Built first, in "Fix repair overloads, a lost replacement and a false loss report". It cannot know of a clone's blob, waits for dormant members, and caused 46.2 to 46.6. Of `notes` seeds 0 to 999, one left a member and 27 an archive without a version. |
| **The salt covers `replaces`.** | Built. None of 2,000 seeds, with the new restore. It needs no wait and no state. |

The first attempt had rejected it, because a retry with other `replaces` becomes a new blob. But a retry repeats its call. A call with other IDs says that this blob replaces them, and the app has put their content into it.

## A repetition of a deleted blob (30.15)

F is the first blob, D its deletion, and R the repetition.

| Case | Rule |
|---|---|
| A device has D before R. | D indexes the hash of F, so R is a `Duplicate`. |
| R's sender has D. | It signs D again before R, so the order of its stream gives the first case. Recipients of 0.4.0 accept that record. A mark in R's trailer would be malformed for them. |
| R overtakes D, and the app reads later. | R's entry is a `Duplicate` from D's arrival on. Without this, a new device showed R in 3 of 6 runs: D waits one round trip for its check. |
| R's sender lacks D, and an app reads R before D arrives. | The app shows R until D arrives, and is [then told](#telling-the-app). |

The second rule has two exceptions, which then fall under the last two. A sender that recovers from relay data loss signs no deletion, because R would wait for dormant members behind it. A *replacement* is not signed again, because a restore could then erase F without its new version; R is then an old version, which the next snapshot replaces. The argument below does not cover those two.

**The argument that the last case has no fix.** The original sends F while it is offline, and its clone sends R. A tablet gets R, and its app reads it. The original then uploads F and D.

- *No wait helps.* Until then, the tablet's execution equals one in which the original is destroyed and F never existed. There R is a `sent` blob, which the app must get. Only the original knows of F, so a wait would be for a dormant member, and would hold back every keyed blob of each restored phone.
- *No retraction helps.* Take two apps with the same calls and bytes. In one, keys name a change, so R is a retry and should vanish. In the other, keys are a counter that the restore has reset, so R is a second "ok", which the guide tells it to keep. Every device stores and receives the same in both. Erasing R loses a message that nobody has deleted.
- *One more stored fact* would have to be the app's kind of keys, which is a new option and no fix.

So R stays, which loses nothing. The app knows its keys, and the guide tells it to delete a `Duplicate` of a deleted blob. That deletion reaches the tablet. The simulator excuses a difference only for such an R.

**An independent check has refuted this argument in part.** Only the first display of R, before D arrives, is undecidable.

- The third rule fails if F arrives between R and D ([55.2](../bugs/bug-55.2-repetition-before-the-first-blob-stays.md)). The oracle's `is_concurrent_repetition` excuses that too.
- The argument omits telling the app. An appended entry that reclassifies R as a `Duplicate` is right for both kinds of keys. It was not built.
- The guide's workaround needs an app that reads a `Duplicate`. If F arrives only as `Erased`, none may.

## Telling the app

That entry is now built, as `LateDuplicate`. It covers the two exceptions too, and R's own sender.

| Option | Result |
|---|---|
| A second `Duplicate` entry for R. | Rejected on paper. An app whose keys are a counter would show R twice. |
| R's ID in D's `Deletion` entry. | Rejected on paper. That app would lose a message which nobody has deleted. |
| The deleter also lists the repetitions that it has. | Rejected on paper, for the same reason, and it may lack R. |
| **A new kind of entry, which erases nothing.** | Built. It states a fact that the hashes prove, and the app decides. |

**Deleting only the `Duplicate`.** The objection to [55.2](../bugs/bug-55.2-repetition-before-the-first-blob-stays.md) was that this would hide the blob which the app has kept. But it already did: on R's sender, on each device that had applied R first, and on each later one. Devices do not agree on which blob is the first, so the only rule with one view is that a deletion of either ends both.

The oracle's `is_concurrent_repetition` is gone, and "diverged repetition" now also covers a device's own blobs.
