# 77.3 Two nodes on one virtual machine refute each other's lost time

**Found by** a model that tested the fix of [33.3](bug-33.3-node-returns-from-copy-or-memory-snapshot.md) under QEMU.

**Symptom.** A machine with two nodes returns to a snapshot that is 10 s old. Neither starts again, and a device is `synced` without a sent blob.

**Cause.** Their link outlasts the restore, so each answers the other's probe. A gateway on that machine would too.

**Fix.** Heartbeats, and the probes to gateways, carry a hash of the kernel's boot ID. A process with the same one neither refutes a gain nor shows one.

| Other option | Verdict |
|---|---|
| A peer that sees a gain itself does not answer | It may not have connected yet. And a third node's wrong clock would silence both. |
| Any open link refutes | An idle link outlasts a restore, as the simulator showed. So only neighbors are probed, whose links have heartbeats, and a gateway compares the link's age with the node's. |
| Only another zone refutes | It would cover machines that are restored together, but gateways have no zone. That case stays in 33.3. |

**Cost.** 5 bytes per heartbeat. Machines that were cloned from one running image count as one.

**Test.** `node_on_the_same_machine_refutes_no_lost_time` in the relay simulator. The same script with two machines is an expected failure.
