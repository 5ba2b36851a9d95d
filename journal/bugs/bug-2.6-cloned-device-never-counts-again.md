# A device that was once cloned never counted as a holder again

## Found by
A model that tested the device protocol, and one that checked recorded histories.

## Symptom
A backup of the tablet was started once and removed. With a dormant member's mailbox full, 41 of 60 blobs stayed refused. The same happened with only a device and its clone online.

## Cause
A copy excluded its predecessor for good, and a device never counted its own copies, because either storage might have replaced the other.

## Fix
A full status from the epoch in which the copy joined, or a later one, shows that the storage has outlived that restore: its sender has checked the tokens of all earlier
mailboxes. From then on the member counts like any other, so a device and its clone are two holders.

## Cost
Two directories on one machine count as two holders, as two linked devices there always did.

## Test
`counts_a_device_that_has_answered_since_its_clone_joined` and `counts_a_copy_and_its_original_as_two_holders_only_while_both_answer`.
