# A loss report names blobs that the app has

## Found by

A model that reviewed the code and its checks.

## Symptom

Blobs 11 and 12 of a restored sender were lost, and the report named 1 to 12. Commit 099136c had relaxed the oracle to accept
that.

## Cause

A stream with copies may have forked anywhere, and only the last record of a lost branch is known. So the report began at 1.

## Fix

The device keeps the last ancestor that it had acknowledged, from the status that names the missing head. A report names the last
record, and the numbers above that ancestor of which the device has no record. If it has some, two executions look alike: the lost
branch continued them, or it repeated their numbers. Only then a loss of unknown size follows. The oracle again requires a missing
blob for every number in a report, and lets that loss of unknown size excuse only the numbers of that branch.

## Cost

In that case the app is told of an unknown number of further losses, which may be zero. Telling the two apart would take every
hash of the lost branch.

## Test

`restores::reports_only_the_lost_blobs_of_a_restored_sender`,
`restores::reports_a_loss_of_unknown_size_for_a_lost_branch_beside_a_received_one`, and the oracle's
`rejects_a_loss_that_names_a_received_blob_of_a_sender_with_copies`.

At c8bab32, `check_loss_report` has the same body as before 099136c. With reports that start at 1 again for a sender with copies, 11 of the 400 `lifecycle` seeds from 0 fail with
`baseless loss`: 6, 86, 101, 147, 217, 219, 242, 247, 256, 270 and 314. The oracle of before 099136c had failed 5 of 400. The check of each blob has one newer exemption, `is_skippable`, and such a blob must still arrive
([19.5](bug-19.5-checkers-excuse-too-much.md)).
