# `safe to wipe` counted a holder whose departure was already claimed

## Found by
A model that tested the fixes of groups 2 and 4.

## Symptom
Two devices alone had 5 blobs that a new member lacked. One ran `handover` while the unforced `leave` of the other was in flight, or after a third
member was killed between the claim and the seals of an unforced `remove`. Both operations succeeded, and the new member got no blob.

## Cause
A claim that was checked before the handover's poll arrived was never checked again. The handover learned of a new epoch only through a seal.

## Fix
Once its polls are uploaded and the answers suffice, the device claims the next slot with an `Empty` entry, and is safe to wipe only in a later epoch with the same members.
An earlier claim has then either won, which restarts the polls, or lost, and is checked again after a drain that includes the poll. The answers carry over, so no
member has to sync twice. Reading the slot would have missed a claim in flight.

## Cost
A successful handover adds one epoch, with its claim, seals, drain and full statuses. One without sufficient answers adds none. No format changes.
At first a refused poll counted as uploaded, so that member's leave or removal could still count the wiped device. A handover now waits until each poll is confirmed
(`hands_over_only_once_every_member_has_the_poll_in_its_mailbox`).

## Test
`completes_either_a_handover_or_the_concurrent_leave_of_the_other_holder` and `completes_either_a_handover_or_the_interrupted_removal_of_the_other_holder` in the
simulator, and two tests in `regressions/tests/test_holders.py`.
