# A pending change was rejected, and nobody was told

## Found by
A model that tested the commands of a device.

## Symptom
`remove` said that it would be made at the next connection. The next `recv` lacked a blob, rejected the removal, and printed nothing.

## Cause
A rejection went only to the call that waited for it and to the events of the running processes.

## Fix
It is stored until the waiting call or `take_rejected_changes` returns it, and every command warns of it. The message for an unforced change says that it can still be
rejected. Keeping the removal pending until the device is complete would block the forced removal that ends such a wait, since changes are made in order.

## Cost
One read at the end of each command, and a singleton on the disk.

## Test
`warns_once_of_a_pending_change_that_another_process_has_rejected`.
