# `remove` said that it stayed pending, and was never made

## Found by
A model that tested the commands of a device.

## Symptom
With an `add` pending and no network, `remove --force` printed "the change stays pending". It had stored nothing, and the stolen tablet kept receiving blobs.

## Cause
A call stores its change only after a drain. The command, and the guide for apps, inferred its fate from the number of all pending changes.

## Fix
`Status::queued_changes` names each change, and the command looks for its own. A pending removal without force does not stand for a forced one.

## Cost
One more field in `Status`.

## Test
`does_not_take_another_pending_change_for_its_own`.
