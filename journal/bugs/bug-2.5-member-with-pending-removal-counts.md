# A member whose removal was pending counted as a holder

## Found by
A model that tested the lifecycle of devices.

## Symptom
`remove` of a lost tablet was interrupted. `handover` then printed `safe to wipe` on the acknowledgment of that tablet, and the new phone got 0 of 10 blobs.

## Cause
The check looked at the roster, and not at the changes that the device was about to make to it.

## Fix
The target of a queued removal is no holder for any caller, and a handover succeeds only without pending changes.

## Cost
A handover waits for the pending changes.

## Test
`counts_no_member_whose_removal_is_pending`.
