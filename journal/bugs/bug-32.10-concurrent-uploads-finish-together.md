# 32.10 Concurrent uploads all finish at the end

**Found by** a model that tested 0.4.0 at its limits.

**Symptom.** Of 25 blobs of 16 MiB to groups of 12, none was `sent` in 110 s. And at 130 sends/s of 20 KB to such groups, the median confirm grew to 7 s while the nodes were 55% busy.

**Cause.** The gateway's queue gave all connections equal shares. It also charged a shared body once per recipient, so two such notes made a heavy sender, whose writes are paced.

**Fix.** The oldest upload gets as much of the queue as all others together, for up to 30 s (`upload_order.rs`). In virtual time, 25 uploads that take 197 s in all now end after 17, 32, 47 s and so on.

That first version gave a write its position when it was queued. An upload of 4 MiB was queued almost whole before it became the oldest, so of 25 the first ended after 2.1 s and the others after 3.9 to 4.2 s. The gateway now
selects the write when it leaves the queue, and dates an upload from its first bulk write, queued or not. They end after 1.9, 2.1, 2.3 s and so on, up to 4.2 s. The first is late because the window has no limit until the nodes have a queue.

Strict order would starve the others behind a sender that never stops, and their writes would fail after 10 s in the queue.

Toward a heavy sender, each further copy of a shared body counts an eighth. The windows, budgets and rate limits still count every copy, because the nodes get each.

**Cost.** The other uploads wait twice as long per write, so they reach the queue's timeout with half as many uploads. A sender of shared bodies can load the nodes with up to 512 KiB/s before it is paced, instead of 64.

**Test.** `concurrent_uploads_finish_one_after_another_without_a_failed_write`, `concurrent_uploads_of_4_mib_finish_one_after_another` and `one_blob_to_a_large_group_makes_no_heavy_sender_but_a_series_does` in `sorrel-gateway`.

## Two leads in the store

- Merges of whole shards no longer rank before those that keep the layers few: [a backlogged shard goes first](../decisions/merge-backlog.md).
- **Not changed:** each page of a mailbox builds a heap of all its keys in the memory tier. That is quadratic in a backlog that has not been flushed, and bounded by the mailbox's quota. It was read, not measured.
