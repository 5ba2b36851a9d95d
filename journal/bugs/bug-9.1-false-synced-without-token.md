# 9.1 A device without a token in its epoch is `synced` without sent blobs after the relay lost data

## Found by
A model that tested recorded histories.

## Symptom
A laptop was killed just after a roster change. After all disks were erased, `recv` succeeded with 0 of 5 sent blobs in 13 of 18 groups.

## Cause
Only a missing token showed that a mailbox was lost, and this device never had one there. A new device had the same window between reading the heads
and its first token.

## Fix
The device keeps a checkpoint: the mailbox of its last token, or of the status that brought the heads. Until it has a token in the current epoch, each
connection checks that mailbox first (`reader.rs`). A founder has a token confirmed before it changes the roster.

## Cost
One more subscription for each connection that ends between an epoch's start and its first token. Three new singletons on the device's disk, shared
with 9.2 to 9.5. A new device that loses its first ack polls its peers once more. If that ack is applied only during its next subscription, it waits
for a member.

## Test
`waits_after_a_wipe_that_precedes_its_first_token_in_an_epoch` and `waits_for_no_dormant_member_after_an_interruption_without_a_wipe` in
`sorrel-simulator/tests/simulation/wipes.rs`. The oracle no longer exempts devices without a token, and `relay-wipe` now removes, destroys and
restores devices.

On real processes: `test_device_without_a_token_in_its_epoch_is_not_falsely_synced` in `regressions/tests/test_relay_data_loss.py`.
