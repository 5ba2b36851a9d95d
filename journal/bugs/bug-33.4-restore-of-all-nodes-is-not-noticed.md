# 33.4 A restore of all nodes with their position files is not noticed

Open.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** Each `node-N` is restored whole. A device is `synced` with none of five sent blobs and without a report, although their sender is online.

**Cause.** No node has a record of the later state. The sender accepts any token in its mailbox, and not only its last confirmed one.

**Attempt.** None was built. A device could require that token or a later one. A changed inode or birth time of the data directory on a majority could record a loss. Devices could also present a coarse, authenticated history of a node's disk.

**Test.** `test_restore_of_all_node_directories_is_noticed`, an expected failure.
