# Read errors erase cells

**Found by** a model that tested the relay's recovery.

**Symptom.** Three seconds of `EIO` on all nodes erased 110 of 120 sent blobs.

**Cause.** A block that failed twice read as zeros, so it counted as damage. The node deleted the shard, a merge wrote the zeros, and the scrub went on at
full speed, because a failed slice cost it nothing.

**Fix.** A failed read is `UnreadableShard`, which also aborts a merge. The node isolates the shard and reads the blocks again every second. They count as
damage only after 10 minutes, if they are at most 256, the rest of the run is readable, and another voter answers for the shard. Stopping at every
read error was rejected: one bad sector on each of three nodes would end the service.

**Cost.** A bad sector takes one replica of one shard out for 10 minutes. If all replicas of a shard have one, it waits until one of them can be read.

**Test.** `read_outage_on_all_nodes_deletes_nothing`, `bad_sector_is_replaced_only_while_another_replica_can_read_the_shard`,
`merge_keeps_the_cells_of_a_block_that_is_unreadable_for_a_while`, and the simulator's fault `read-outage`.
