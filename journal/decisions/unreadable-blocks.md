# A block that the disk cannot read

**Problem.** Any I/O error stopped the node. That is right after a failed write or fsync. For one bad sector in a run it
means a crash loop: the service restarts after 2 s, the scrub or a merge reaches the sector again, and the node is never
silent for long enough to be replaced. A file system with checksums reports every flipped bit as `EIO`, so on it the
repair of damaged cells would never have run. Found by reading; the tests use a simulated disk, not a failing one.

| Option | Assessment |
|---|---|
| Stop | The loop above, until an operator erases the disk. |
| Delete the shard and copy it again | One line, but it discards gigabytes of good replicas for 4 KiB. |
| **Read each block again, and return zeros for those that still fail** | Chosen. Everything in a run is authenticated, so the existing repair handles it: up to five cells, or the shard if the block is in its index. Reads that succeed do no more work. |

The risk is a passing failure that is taken for damage. A volume that is gone fails writes too, which stops the node
before a deletion or a merge is durable. One that fails only reads for a while costs this replica's copies until they are
fetched again, and those that a merge has zeroed wait for the next read or scrub. At start, damage erases the whole store,
so there a read error still stops the node. It then stays down, and is replaced.

That risk came true for an outage of all replicas, and the zeros are gone: see [the fix](../bugs/bug-5.1-read-errors-erase-cells.md).
