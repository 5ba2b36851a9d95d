# A member that had pruned the blobs counted as their holder

## Found by
A model that tested the device protocol, and one that checked recorded histories.

## Symptom
The laptop had pruned 20 blobs. The old phone added a new one, `handover` printed `safe to wipe`, `leave` succeeded, and the new phone got a loss report.

## Cause
Each caller had its own idea of a holder, and most took the cumulative acknowledgment for possession. Only releases looked at how far a
member had pruned. `remove` only asked whether the remover was complete.

## Fix
`holders.rs` has the one rule: which blobs a member holds and will keep for a given member that lacks them. `exclusive`, handovers, `leave`,
`remove`, `prune`, releases, redeposits and the upload of history all ask it. A release asks again before each step.

A blob that every member has received and the others have pruned is safe. Otherwise no device of an app that prunes could ever be wiped.

Version 3 of `device-messages` was not needed. A summary may now list its own sender among the lagging members, which 0.2.0 reads as a
watermark that it already has. A new version would have needed a negotiation, since 0.2.0 drops unknown cells.

## Cost
An unforced `remove` can fail with `ExclusiveBlobs`, also for a lost device. An author uploads its history for a new member from the first blob that
the others have pruned, which can fill that mailbox. Two new singletons on the device's disk.

## Test
`keeps_the_last_holder_until_the_new_member_has_what_the_others_have_pruned` and `uploads_the_history_that_the_other_members_have_pruned`.

The simulator had excused every loss of a blob that anyone had pruned, and never wiped a device on its own word. It now does, and so do the
`departure_*` scenarios of `promise-check`, all four of which report violations on 0.2.0.

With pruning ignored again in `Holders::list_held`, 12 of the 600 `lifecycle` seeds from 7000000 fail at b20d0a1 (2%): 7000012, 7000109, 7000115, 7000283,
7000375, 7000401, 7000530 and 7000571 with a loss after a departure, 7000478 and 7000561 with an unsafe wipe, and 7000138 and 7000444 with an unsafe release.

At c8bab32, with the start of both ranges in `Holders::list_possibly_held` set to 0, 6 of the 600 `lifecycle` seeds from 0 fail (1%): 40, 147, 306, 312 and 590 with an unsafe wipe, and 244 with a loss
after a departure. CI runs the first two. All 600 pass with the fix.
