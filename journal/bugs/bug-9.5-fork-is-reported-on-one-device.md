# 9.5 A forked roster is reported on one device only

## Found by
A model that tested devices and their upgrade.

## Symptom
Four devices of five stayed `waiting` or `synced` without each other's blobs.

## Cause
Only the device whose replay lost the slot marked its roster as forked, and the branches share no mailbox.

## Fix
That device first seals a mailbox that derives from the group's ID. Devices that recover, or wait for one that does, probe it.

## Cost
One more probe for each drain and each probe of a peer, during a recovery only. A former member with modified code can set the signal, which affects a
group only while it recovers. Devices of 0.2.0 neither set nor read it.

## Test
`reports_a_fork_on_every_device_of_both_branches` in `sorrel-simulator/tests/simulation/wipes.rs`.

On real processes: `test_fork_is_reported_on_every_device_that_lacks_blobs` in `regressions/tests/test_relay_data_loss.py`.
