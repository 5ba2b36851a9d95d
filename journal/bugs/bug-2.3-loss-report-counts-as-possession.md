# A member with only a loss report counted as having the blobs

## Found by
A model that checked recorded histories, and one that tested the lifecycle of devices.

## Symptom
A restored backup alone had 10 blobs that a laptop had reported as lost. `handover --to` the laptop succeeded at once, and `prune` deleted them.

## Cause
An acknowledgment passes over a loss, and nothing in a status told a lost blob from a pruned one.

## Fix
A full status says after which lost record each branch begins, and a device sends one to every member after each loss and recovery. Another
member's aggregate does not carry losses, so in a group with a copy it proves nothing about a member that has not reported since this device joined.
A device asks every member that holds a lost record for it, and not only copies. Otherwise the holder could never prune or leave. A handover deposits such
blobs, because their recipient is `synced` and would not stay for an answer.

## Cost
One full status per member and loss. In a group with a copy, a dormant member pins the history of devices that joined while it slept. A member on 0.2.0 does
not report its losses, so they count as received until it upgrades.

## Test
`hands_over_to_a_member_with_a_loss_report_only_once_it_has_recovered_the_blobs`, `prunes_blobs_that_a_member_has_reported_lost_only_once_it_has_recovered_them`,
`recovers_lost_blobs_from_a_member_that_has_recovered_them` and `deposits_blobs_that_a_member_has_reported_lost_during_a_handover`. The simulator no longer
accepts a loss report as a reason to prune.
