# 33.4 A restore of all nodes with their position files is not noticed

Fixed for a restore into new files, beside a gateway that has kept running, and otherwise once the sender has connected. The remainder is open.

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

## Stamps

A snapshot of a volume, or an overwrite in place, keeps the birth time. But gateways have no volume, and need no restart for a restore. So a node sends its incarnation, process and durable log position with each pong, and a gateway keeps the last such *stamp* of each node.
It begins every new link with all of them. The receiver passes each to its node, which judges it like a peer's heartbeat.

| Choice | Reason |
|---|---|
| Sealed, of one length, and sent with every pong | A gateway that saw which positions change would learn where a write goes. One that could forge a stamp could stall every group. |
| Every node gets all stamps | With only its own, the nodes would learn at different times, rejoin from each other one by one, and record no loss. |
| A message of its own, not the heartbeat's observed position | That keeps only the highest position, which the restored node's new process soon passes. |
| The stamp names the map's history | After an erasure, the same incarnations name other disks. |

**Cost.** 90 bytes and one encryption per pong, and 88 bytes per node and worker in a gateway. Prompt answers replace pings, so a send adds none. Such a restore now starts a recovery on the devices, even if it has lost no cell.

## What remains

A model that tested the stamps on real processes found no false alarm, but [91.2](bug-91.2-replaced-disks-defeat-stamps.md) and the last three of these misses. Only the first has a test.

| Stamps miss a restore | Could more be done? |
|---|---|
| If all gateways restart too | Not if their machines are restored or replaced, as shown below. If they keep their disks, a file of stamps would decide it. Gateways have no volume, so that was not built. |
| That loses only what followed the last pong, 10 s at most | More pings would shorten that. |
| In a pod without a running gateway (91.1) | Nodes could pass their stamps to other pods. Not built. |
| While a restarted gateway serves before a running one has reconnected, for 1 to 2 s (91.3) | A gateway cannot know that another has stamps, or will return. |
| That follows a run on empty disks, which has replaced the stamps with those of another history | A stamp of a later history could count. But founders that have just returned from such a history to the earlier one would take their own stamps for evidence, and record a false loss. |

No mechanism ends the bug, because these two executions have the same observations.
All nodes and gateways stop cleanly at time t, and the recipient is offline.

1. They start again. That is a full stop for an upgrade or a power cut, after which the recipient must become `synced`.
2. Snapshots of the nodes and the gateways are taken at t. All start, a sender gets `sent` and goes to sleep, and all stop. The volumes return to t, and everything starts as in 1.

Every file of the relay is the same in both, with its identity. So is any further fact that the relay could store, since the snapshot would include it. The recipient has not connected since t, and clocks show only a longer stop. Only the sender knows more,
and a sleeping sender looks like one that has sent nothing.

A wait for the sender, or a loss notice after every full stop, is safe. But in 1 it makes each group wait for its dormant members, for months ([31.6](bug-31.6-recovery-waits-for-dormant-members.md)). So the recipient is `synced` until the sender connects and uploads the blobs again. Nothing is lost.

Devices of other groups could carry stamps too, which would end the wrong answer at the first informed connection instead of the sender's. A recipient can still connect before all of them, and a stamp would show a node when its device last connected. That was not built.

**Test.** `relay_restores.rs` in the simulator's tests, `rollback_of_all_nodes_records_a_loss_and_their_power_loss_does_not` in the relay simulator, and `test_reverted_nodes.py`, in which `test_first_recipient_is_not_falsely_synced_after_all_gateways_restart` is the expected failure.
For copies, `test_moved_nodes.py`, which also has six moves that must start no recovery.
