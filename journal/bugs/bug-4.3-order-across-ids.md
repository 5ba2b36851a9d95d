# A restored device's blobs arrive in reverse order across its IDs

## Found by

A model that tested the devices.

## Symptom

`create`, signed before the restore was detected, arrived after `delete` in about half of the groups.

## Cause

The two IDs have separate streams, and nothing linked the new one to the old one's head.

## Fix

Each message with the new ID's first record names that head in a trailer. The record stays an orphan until its predecessor is
applied or reported as lost, and the predecessor counts as a gap. Holders store and forward the link, so it also orders the
history of a later member.

## Cost

About 50 bytes in one message per restore. The new ID's blobs wait for the old one's, like any later blob of a sender. There is no
order where 0.2.0 sends, forwards or receives that record, or where the record itself is lost.

## Test

`restores::delivers_blobs_in_order_across_ids_to_a_member_and_to_a_later_one`. The oracle now checks the order across IDs in every
run.
