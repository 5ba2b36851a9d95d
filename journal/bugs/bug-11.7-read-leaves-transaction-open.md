# `wait_until_safe_to_wipe` left a read transaction open

## Found by
A model that reviewed the source.

## Symptom
On a device without a group, concurrent calls failed with "cannot start a transaction within a transaction".

## Cause
The worker began the transaction, and left its end to the device, which knows of one only after it has used the storage. The check returned before that.

## Fix
The worker ends the transaction that it has begun, whatever the read did.

## Cost
None.

## Test
`ends_the_transaction_of_a_read_that_does_not_use_the_storage`.
