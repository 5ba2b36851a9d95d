# 33.4 A restore of all nodes with their position files is not noticed

Fixed for a restore into new files, and otherwise once the sender has connected. Open for a recipient that connects first after a snapshot of the volumes.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** Each `node-N` is restored whole. A device is `synced` with none of five sent blobs and without a report, although their sender is online.

**Cause.** No node has a record of the later state. The sender accepts any token in its mailbox, and not only its last confirmed one.

**Fix on the devices.** A device stores the counter of its last confirmed token and marker, and recovers if the relay has only lower ones.

- Counters were per process, and so had no order. Each now exceeds those of the tokens that it replaces, which needs no stored clock and keeps the token's format.
- Tokens alone miss most sends: only a process's first upload gets one at once, and an unconfirmed ack takes the place of the later ones. A marker is stored atomically with the upload.
- A process reads its markers again after an interruption if no confirmed token follows the last one. A first version waited for that read. It stopped releases while one peer's mailbox was unavailable, so nothing waits for it now.
- A marker that a loss notice explains starts no recovery, or each lost shard would stop twice as many groups.

**Cost.** A few bytes in the commit that stores a confirmation. One read and one token at the first reconnection after an upload. A restore that loses a send now causes the wait of [31.6](bug-31.6-recovery-waits-for-dormant-members.md).

**Fix on the nodes.** The store records the birth times of its first log file and of the position file. If the log has another, and neither the runtime file nor the original position file vouches for it, the node is a copy. It forgets the generations that it has witnessed.
If no witness has one for it either, it draws a new incarnation, and on a majority that records a loss.

| Option | Verdict |
|---|---|
| The birth time of the data directory | `tar` and `rsync` keep directories. |
| The inode | Some file systems change it at each mount. |
| Only the birth time of the position file | Landed first. A model restored the data beside new credentials, which went unnoticed, and copied only the credentials, which started a recovery (77.2). |
| A file that never changes | `rsync` skips it. |
| Every copy draws an incarnation | Moving two nodes at once would record a loss beside an intact third. |

Moving all stopped nodes of a pod at once has the same bytes as their restore, so it now starts a recovery, unless `disks_are_never_restored` is set. A single node has no witness, and is not checked.

**What remains.** A snapshot of a volume, or an overwrite in place, keeps the birth time. A recipient whose last confirmed token precedes the snapshot sees the same mailbox whether or not a blob was sent afterwards. It is `synced` until the sender has connected. A device of another group could tell the nodes, if they gave devices a coarse, authenticated history of their disks. That was not built.

**Test.** `relay_restores.rs` in the simulator's tests, and `test_reverted_nodes.py`, whose second test is an expected failure. For the nodes, `test_moved_nodes.py`, which also has six moves that must start no recovery.
