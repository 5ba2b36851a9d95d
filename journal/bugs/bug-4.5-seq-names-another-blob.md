# After a restore, `seq` resolves to another blob

## Found by

A model that reviewed the code, and models that tested the clients and recorded histories.

## Symptom

`get_blob_state`, `wait_until_sent` and `send --key` answered for the new ID's blob when the receipt was that of the old ID.

## Cause

The calls took only `seq`, and chose the newest ID that has it.

## Fix

They take a receipt or a `BlobId`, and an optional `sender` in the bindings. The command line and the notes app pass it. A bare
`seq` means the client's latest receipt with that number.

## Cost

Existing programs compile unchanged. A bare `seq` cannot tell two receipts with one number apart, and without a receipt in the
process it still means the newest ID.

## Test

`restored::answers_for_the_blob_of_the_receipt_after_a_restore`.
