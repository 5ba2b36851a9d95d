# 17.4 A low-memory sync exceeds 15 MiB while it serves repairs

## Found by

A model that tested the clients.

## Symptom

With 15 requesters it needed 22 to 24 MiB.

## Cause

A message is loaded for every requester at once (`transfers.rs`).

## Fix

Transfers load no message while those for all recipients have twice the size of the largest blob of the process. A refused or failing upload then frees its
messages, and later continues from its stored progress.

## Cost

A low-memory process serves about two requesters of large blobs at a time.

## Test

`test_low_memory_sync_serves_repairs_within_15_mib`. `low_memory::serves_more_requesters_than_fit_its_memory` checks that refused uploads hold up no other.
