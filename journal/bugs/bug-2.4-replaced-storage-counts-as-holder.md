# A storage that a restore had replaced counted as a holder

## Found by
A model that tested the lifecycle of devices.

## Symptom
`handover --to` succeeded for the old ID of a restored laptop. After a second restore of one backup, `handover` and `leave` counted the first copy, and 24 of 31 blobs were lost.

## Cause
`--to` ignored copies, and the other checks excluded only the ID that a copy named as its predecessor. No check could see a restore that had not connected.

## Fix
A member counts only if it has sent a full status since the last copy of its directory joined. A handover also polls every member after a fresh drain, and
counts only full statuses that have seen that poll. The poll says that the device is about to be wiped, so two holders cannot hand over to each other.

`leave` needs no new answer, so it can still count a holder that was destroyed or restored without the group's knowledge. It promises to work with every other
device offline, and a pending change cannot be cancelled, so waiting for a dead holder would block all later changes.

## Cost
A handover needs a round trip to a holder during the call, and sends one full status to every member. Devices that are online only in turn must keep the call open
while the holder syncs. A `handover` command that has timed out starts again, so on the command line they sync in turn and use `leave`.

## Test
`counts_no_storage_that_a_restore_has_replaced`, `hands_over_only_on_an_answer_that_follows_the_call` and `wipes_only_one_of_two_holders_that_hand_over_to_each_other`.
