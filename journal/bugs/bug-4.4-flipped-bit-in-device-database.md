# A flipped bit gives the app wrong bytes, or blocks the sender's stream

## Found by

A model that reviewed the code.

## Symptom

`recv` printed a changed blob and succeeded. A changed blob in the outbox became `sent`, and the recipient delivered none from it
on.

## Cause

SQLite has no checksums, and a stored blob was never compared with its record.

## Fix

Each unencrypted entry has a checksum of its key and value. A lookup that finds nothing, and each end of a scan, compares the
adjacent index keys with the table. Every blob is checked against its record's hash when it is loaded, which covers those of
earlier releases. `Corrupt` ends every wait.

A read of the inbox recomputes each cursor from the previous one, so it skips no entry that a damaged page has dropped.
A dropped entry at the app's cursor, or at the end of a `prune`, is `Corrupt` too. The first was `UnknownCursor`, and the second never ended.

The migration to `device-database` 3 gives older entries of up to 256 KiB their checksums, in transactions of 1 MiB. A larger one is a blob or its fragments.

## Cost

A blob is hashed once more per write and twice per read, and a miss or a scan takes one or two
more queries. The device fails with the cause, and does not fetch the blob again: a damaged blob in its outbox stops its syncs
until it is restored or replaced. Not detected: damage to other entries of 0.2.0 before the migration. Damage to an index page that hides rows outside the inbox is found only by the next full verification.

## Test

`returns_no_wrong_entry_after_a_flipped_bit_in_a_key_or_value`, `damage_tests::returns_no_damaged_blob_to_the_app`, and
`restored::fails_with_the_cause_instead_of_uploading_a_damaged_blob`.
`skips_no_inbox_entry_that_the_storage_has_dropped` and the two tests after it cover the cursors, and `notices_a_changed_or_dropped_entry_of_version_1_after_the_migration` the old entries. Of 1,108 single flips in a real directory, 869 made `status` or
`run` fail and none changed their output.
