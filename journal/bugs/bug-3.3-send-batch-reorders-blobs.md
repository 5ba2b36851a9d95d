# 3.3 `send_batch` reorders blobs after a full disk

## Found by

A model that tested the clients.

## Symptom

A batch of create, attach and delete failed on a full disk. After its repetition, the peer had delete, create, attach.

## Cause

The storage error failed the earlier sends of its commit, and the later ones ran in a new transaction.

## Fix

The sends of a batch share a cell for their first error, which the worker checks before each. `send_batch` moved from the bindings to
`sorrel-client`, and also validates every key before it sends anything.

## Cost

A new Rust call. Separate `send` and `start_send` calls still fail independently, and each reports its own result.

## Test

`client_api::keeps_the_order_of_a_batch_that_is_repeated_after_a_full_disk`, whose batch spans several commits.
