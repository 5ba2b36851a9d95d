# 20.115 Bad sectors are never repaired

**Found by** a model that checked recorded histories. Only its title survived, so the cases were derived from the source again, and shown with the real node and store on a simulated disk.

| Symptom | Cause | Fix |
|---|---|---|
| With a different bad sector on each replica, the shard never serves again. | Each isolates the shard, and waits for one that has not. | The store names the live cells in unreadable blocks. The node fetches them, also from isolated replicas, and the store rewrites the shard once it has every copy. |
| A bad sector in the middle of a block is transient forever. | The retry read only the block's first byte, which ended the isolation and restarted its 10 minutes. | It reads the block. |
| A bad sector under a run of one block stops the node. | A run whose first and last bytes fail counted as an outage. | For such a run, the manifest must be unreadable too. |
| An unreadable manifest prevents the start. | Only a failed checksum led to the copy. | An intact file replaces an unreadable one. |

**Cost.** A read error in cell bodies that outlasts one retry causes a rewrite of the shard. Bad sectors in index pages or records still take 10 minutes and a replica without one.
One in a run's directory or the log still prevents a start, because no replica can be asked yet; the node keeps its files. Nodes of 0.2.0 answer the new requests.

**Test.** `replicas_with_different_bad_sectors_repair_each_other`, `bad_sector_in_an_index_page_is_repaired_whatever_its_offset_and_the_size_of_the_run`,
`unreadable_manifest_is_replaced_only_if_the_other_is_intact`.
