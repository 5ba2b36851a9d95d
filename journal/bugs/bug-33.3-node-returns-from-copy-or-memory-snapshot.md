# 33.3 A node returns from a copy or a snapshot with memory, and votes without a write

The copy is fixed. So is the snapshot, if a gateway has kept running. The remainder is open.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** A crashed node runs from a copy that has its runtime files, and later from the original again. Or its virtual machine is reverted with its memory. While the other holder of a write is down, a device is `synced` without that blob. It arrives when that holder returns.

**Cause.** A runtime file proves a start wherever it was copied to, and a resumed process does not start at all.

**Fix for the copy.** The runtime file's checksum covers its own device, inode and birth time. The data directory's identity would be the wrong one: a moved directory beside the original runtime file is still proven correctly.

**Attempt for the snapshot** (b3ebbb05, 21c1890d and 5e2dd884, reverted). No link with traffic survives the restore, and the machine's monotonic clock continues from the snapshot. Heartbeats carried the wall clock.
A new link whose peer had gained over 2 s counted only after a round trip on an older link. Without one, the node cleared its runtime files and started again, unproven.

Under QEMU that noticed a snapshot of 3 s, and one of a machine with two nodes. It passed 200 seeds of a random fault with such snapshots. But each version was refuted:

| Version | Refutation |
|---|---|
| Any heartbeat on an older link refutes a gain, and only a running process checks | 6 of 150 seeds: a partition delivers such a heartbeat late, and a process that ends just after the restore leaves a valid runtime file. |
| A round trip to a peer refutes it, and the offset is in a runtime file | A clock that is 3 s ahead [stopped a relay](bug-77.1-peer-clock-restarts-a-node.md) of three nodes with one down. Two nodes on one machine refuted each other's gain (77.3). |
| A gateway's link refutes it too | A gateway on the node's machine hid the snapshot (77.6), and so can an idle link. |
| Only another machine refutes it, and a gateway compares the link's age | A node that restarts or is cut off has no older link. If its only peer's clock steps ahead meanwhile, it waits for the dead node until the operator acts. It also missed a restore within 2 s, as in the finder's script, and one of two machines. |

The last false alarm is inherent: to that node, a peer's clock that has stepped and its own that has stood still are the same. An outage after a wrong clock is worse than this bug, so the check is gone.

**Fix for the snapshot.** Gateways keep [stamps](bug-33.4-restore-of-all-nodes-is-not-noticed.md#stamps) of the nodes' log positions. A node that returns gets them from the gateway before any request, and passes each to its node, which
draws a new incarnation if it is behind. A stamp is evidence and no suspicion, so it reads no clock, has no false alarm, and adds no wait.

## What remains

A stamp exposes nothing in these cases:

- Every gateway with a stamp has restarted, is cut off, or was restored with the node. A restarted gateway can also serve a device before a running one has reconnected.
- The lost writes all followed the last pong, which an idle gateway asks for every 10 s.
- The restored process has written past the stamp's position before it gets it. That takes a restore which loses only a few writes.
- The other replica was cut off and kept its gateway link, so it got no new stamp. The gateway then tells the restored node itself, once their link is replaced, within about 15 s.

The last three could be narrowed further. The first cannot, and it has two executions with the same observations. Of three nodes, A is down when both begin. C and all gateways stop cleanly, and B is at time t.

1. C's machine and the gateways' start again. That is a reboot beside a dead node, or beside a zone's outage. B and C must serve.
2. A snapshot of B is taken at t. A returns, a gateway starts, and A and B confirm a write. A and that gateway fail, and the sender goes to sleep. B returns to t, and C's machine and the gateways' start as in 1.

B has the same memory and disk in both. C and the running gateways were off during the difference, so whatever they store is the same too. Their monotonic clocks have restarted, and their wall clocks show only a longer reboot, or one that
B's wrong clock explains (77.1). The recipient was offline. Only A, the failed gateway and the sender know more, and they are silent in both. So one more stored fact does not help, wherever it is stored.

A wait for A is safe, but in 1 it lasts until A returns: no node could reboot while another is down, unless a gateway elsewhere stays up. A refusal is the same outage. A second vote per write, such as a gateway's durable copy of each position, only adds
a party that can be silent too, and costs each send a round trip.

| Not built | Obstacle |
|---|---|
| Only a round trip on an older link | A node that was paused or cut off has none. Of three nodes with one down, a pause of 6 s would stop all writes. |
| The monotonic clocks of processes that have kept running | They miss the same restores as stamps, and a suspended machine is a false alarm. |
| Stamps on a gateway's disk | They would survive its restart, but not the two executions above. Gateways have no disk, and their replicas are interchangeable. |
| The hypervisor's generation counter | It is the one fact from outside the snapshot. Linux gained it for processes only in 2026 (`vm_generation_counter` of `vmclock`), and only where the hypervisor offers it. It was not tried. |

A backup that overwrites the runtime file in place also keeps its identity.

**Test.** `test_return_to_the_original_directory_hides_no_sent_blob`. In the relay simulator, `return_to_a_snapshot_with_memory_hides_no_write`, whose variant `_from_restarted_gateways` is the expected failure.
`paused_or_isolated_node_votes_again_beside_a_dead_one` asserts that there is no wait.
