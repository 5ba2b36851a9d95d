# 1.2 A pruned blob stays in fragments

## Found by

A model that tested the device protocol, and one that tested the clients.

## Symptom

After `prune`, 2 to 9 MB of the blob's plaintext stayed in `device.sqlite`.

## Cause

Duplicates of a completed message, and an answer whose holder was killed, were stored as incomplete messages. Only the limit of 128 per sender deleted any.

## Fix

`reassembly/completed.rs` logs the digests of the last 32,768 completed messages, so their duplicates store nothing. The cleanup of
[1.1](bug-1.1-acked-fragments-are-deleted.md) deletes the superseded ones, also those of 0.2.0. `prune` deletes those whose first fragment names applied records.

## Cost

At most 256 KiB on disk and about 1 MiB of memory. Fragments of an original without the first one stay until their sender answers or is
removed, because they may belong to a blob that is still to come. That takes a release during a drain, or a directory of 0.2.0.

## Test

`fragments::stores_nothing_for_the_duplicates_of_two_online_processes` and `fragments::deletes_*` fail with the old sweep. Every random
schedule that ends in silence now requires that no fragment is stored, and `detects_leftover_fragments` makes that check fail. In fresh
seeds it found three kinds that the first cleanup kept: a copy's transfer of lost records, a status for a copy's earlier ID, and a part of a lost blob.
