# A restored device's blob reaches nobody if it repeats the original's bytes

## Found by

A model that tested the clients.

## Symptom

After a restore, `ok` under a new key became `sent` and `delivered`, and the peer got nothing.

## Cause

The salt derived from the parent and the bytes alone, so the new blob was the record that the original had signed.

## Fix

The salt also derives from the idempotency key, and is random without one.

## Cost

A restored app that repeats a send without a key now sends a second blob, as on any other device. So does one that repeats a key
which its original had used under 0.2.0.

## Test

`restores::delivers_new_blob_that_repeats_the_bytes_of_the_original` and
`restored::delivers_repeated_bytes_after_a_restore_unless_their_key_is_repeated_too`. A third of the random schedules' blobs now
have the same bytes.
