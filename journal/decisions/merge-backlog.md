# Merges that fall behind

**Problem.** In [bug 23.300](../bugs/bug-23.300-repair-sustains-an-overload.md), shards reached 48 to 60 layers and refused appends, even minutes after the last send.

**Cause.** The disks were above two thirds, where merges of a shard's oldest layer preceded all others, because they free space. Waking devices gave every shard such a merge at once,
and again after each 15% that they removed. A waiting merge keeps its inputs, up to 16 layers, and the next merge of that shard waited behind the whole-shard merges of all others. Three waiting merges are 48 layers.

The first guess was a starved merge thread. But the failure repeats with threads that merge five times as fast as the cells arrive.

**Reproduction.** `merge_backlog` in `sorrel-store` runs a real store with 26 of 256 shards, with sizes and times divided by 1,000. It appends 21 MB/s, which is the peak while a zone is down, for 15 minutes.
For 15 more it also removes as much. The table has the most layers of a shard, and "refused" means that an append failed.

| Disk, GB; speed of each merge thread, MB/s | Before | Backlogged shards first | Also on the thread of small merges | That thread plans first (kept) |
|---|---|---|---|---|
| 36; 100 | 48, refused | 22 | 21 | 21 |
| 40; 50 | 48, refused | 33 | 23 | 22 |
| 36; 50 | 48, refused | Disk full | 48, refused | 24 |
| 100; 50 | 32 | 24 | 21 | 22 |
| 100; 25 | 48, refused | 48, refused | 40 | 30 |

A shard with 20 layers is *backlogged*. It merges its newest layers without waiting for nine of them, and its merges go first, the cheapest per input layer first. The thread of small merges takes those up to 256 MiB.
In the third variant it preferred them to planning, so new flushes were not merged at all. While a shard is backlogged, merges also neither pause nor wait for a flush that has time to spare. That was not measured.

**What remains.** Merges at 25 MB/s, barely above the appends, free too little, and the disk of 40 GB fills. Appends are then refused until they have caught up.

**Listings.** A scan of cell IDs looked up each entry in every layer again. It now searches only the memtables and the layers that have nothing but markers of the mailbox.
