# 33.4 A restore of all nodes with their position files is not noticed

Fixed once the sender has connected. Open for a recipient that connects first.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** Each `node-N` is restored whole. A device is `synced` with none of five sent blobs and without a report, although their sender is online.

**Cause.** No node has a record of the later state. The sender accepts any token in its mailbox, and not only its last confirmed one.

**Fix on the devices.** A device stores the counter of its last confirmed token and marker, and recovers if the relay has only lower ones.

- Counters were per process, and so had no order. Each now exceeds those of the tokens that it replaces, which needs no stored clock and keeps the token's format.
- Tokens alone miss most sends: only a process's first upload gets one at once, and an unconfirmed ack takes the place of the later ones. A marker is stored atomically with the upload.
- A process reads its markers again after an interruption if no confirmed token follows the last one. A first version waited for that read. It stopped releases while one peer's mailbox was unavailable, so nothing waits for it now.
- A marker that a loss notice explains starts no recovery, or each lost shard would stop twice as many groups.

**Cost.** A few bytes in the commit that stores a confirmation. One read and one token at the first reconnection after an upload. A restore that loses a send now causes the wait of [31.6](bug-31.6-recovery-waits-for-dormant-members.md).

**What remains.** A recipient whose last confirmed token precedes the snapshot sees the same mailbox whether or not a blob was sent afterwards. It is `synced` until the sender has connected. A device of another group could tell the nodes, if they gave devices a coarse, authenticated history of their disks. That was not built.

**Test.** `relay_restores.rs` in the simulator's tests, and `test_reverted_nodes.py`, whose second test is an expected failure.
