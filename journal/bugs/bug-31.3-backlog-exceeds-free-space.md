# 31.3 A backlog above the free space delivers no blob, and fills the disk

**Found by** two models that tested small disks and `max_database_bytes`. The test of 24.41 had shown it before, as 24.42.

**Symptom.** A device with 20 MiB of room and 32 MB in its mailbox got 0 of 1,600 blobs in any number of syncs. `prune` freed nothing, and `send` failed.

**Cause.** The relay pushes a backlog in the order of cell IDs, which is random. The device stored and acked every cell, so the storage was full of fragments and orphans before the first blob was whole.
Three more causes stood behind that one:

- The last cells of a backlog complete all its large blobs in one transaction, which needs their space a second time.
- The check of the margin counted a blob as growth although the pages of its fragments were free.
- A node cut a subscriber off at 65,536 unacked cells, so no pass over a larger mailbox ended.

**Fix.** The device takes the backlog in [portions](../decisions/backlog-portions.md). A commit joins at most a quarter of the free space. The margin counts free pages, and the node's limit follows the quota.

**Cost.** Below 48 MiB of free space, a backlog of over a quarter of that is downloaded at least twice. Every commit of a backlog reads the free space. The relay sees which cells share a portion.

**Remainder.** [48.1](bug-48.1-portions-behind-a-gap.md).

**Tests.** `portions::*` in the simulator, `test_backlog_portions.py`, and `receives_a_blob_of_a_backlog_that_exceeds_its_storage`.
