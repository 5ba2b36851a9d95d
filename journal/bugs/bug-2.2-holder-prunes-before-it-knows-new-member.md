# A holder that had not heard of the new member counted

## Found by
A model that tested the lifecycle of devices.

## Symptom
The old phone added a new one and left. An offline tablet then pruned before its next sync, and the new phone got 0 of 10 blobs.

## Cause
A device prunes what the members of its own roster have. Releases knew that, and `exclusive` and the redeposits did not.

## Fix
A member keeps a blob for another only if it has sent a full status since that one joined. The upload of history cannot wait for that, since no holder
knows of a member at its addition. It goes by possession, and the author deposits the blobs again if the holder turns out to have pruned them.

## Cost
After `add`, an unforced `leave` fails until the new device or another holder has synced, and this device has read its answer. They need not be online together.

## Test
`counts_no_holder_before_it_has_heard_of_the_new_member` and `deposits_the_history_that_a_holder_has_pruned_before_it_heard_of_the_new_member`.
