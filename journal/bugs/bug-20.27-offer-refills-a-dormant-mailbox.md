# 20.27 A returning node's offer refills a dormant mailbox

**Found by** a model that tested the relay after the fix of 5.2, which caused it.

**Symptom.** A replaced node returned with 2,040 evicted cells. They filled a dormant mailbox, and the group's sends were refused.

**Cause.** Two maps cannot show whether a join lacked a majority of sources in between. So a node offered its shard whenever it had been declared lost, or two
holders had new disks, and the replicas pulled every offer.

**Fix.** Each node records the shards in which it has seen a map without a majority of sources, or has stopped waiting for damaged data. The offer is conditional
while too few epochs have passed for all such records to be gone. A replica without a record confirms it without a pull. Not offering was rejected: the
returning node can have the last copy.

Where no proof exists, the cells must return, so devices free the mailbox instead (`custody/residue.rs`). If it stays under pressure after a refusal, the sender probes it for its released and acknowledged
copies, releases the stored ones under the holder rule, and asks the other authors to do the same.

**Cost.** One metadata value. A move back to the node waits up to 5 s for the offer. Removed cells [still return](bug-20.160-removed-cells-return.md) wherever there is no proof: after more epochs,
a new control group, a restart during the offer, or any earlier record for the shard, and if the shard moves back while a replica does not answer. A store that an earlier
release has created has no records, so there every offer is pulled (20.70). Returned cells stay until a mailbox refuses a blob, and then until their author is online. Those of a destroyed
author stay unless a custodian has their keys. A refusal costs one probe per 2,048 settled records, and again every `R`/4.

**Test.** `regressions/tests/test_returning_nodes.py`, `lost_node_that_returns_brings_back_no_removed_cell`, and against a loss of data
`lost_node_that_returns_restores_a_cell_whose_other_copy_was_damaged` and `replaced_node_that_returns_restores_what_all_replicas_have_lost`.
For more epochs, `test_mailbox_that_a_lost_node_refills_is_evicted_again` and the simulator's `releases_evicted_copies_again_that_have_returned_to_a_mailbox`.
