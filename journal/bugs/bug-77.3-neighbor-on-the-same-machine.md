# 77.3 A process on the same virtual machine hides a snapshot with memory

Open, as a case of [33.3](bug-33.3-node-returns-from-copy-or-memory-snapshot.md), which has the test. Its case with a gateway is 77.6.

**Found by** a model that tested an attempt at 33.3 under QEMU.

**Symptom.** A machine with two nodes, or with a node and a gateway, returns to a snapshot that is 10 s old. A device is `synced` without a sent blob.

**Cause.** Their link outlasts the restore, and the attempt took a round trip on it for proof that no time was lost.

**Attempt.** 5e2dd884 ignored processes with the same boot ID. It was reverted with the whole check, because of [77.1](bug-77.1-peer-clock-restarts-a-node.md).
