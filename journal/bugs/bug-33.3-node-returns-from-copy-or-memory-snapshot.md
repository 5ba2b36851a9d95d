# 33.3 A node returns from a copy or a snapshot with memory, and votes without a write

The copy is fixed. The snapshot is open.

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

| Not built | Obstacle |
|---|---|
| Only the round trip, without clocks | A node that was paused or cut off has no older link. Of three nodes with one down, a pause of 6 s would stop all writes. |
| Only the monotonic clocks of processes that have kept running, such as a gateway's | It has no false alarm from a wall clock, and is the next to try. It misses a restore during which all of them have restarted. |
| The hypervisor's generation ID | Linux does not let a process read it. |

A backup that overwrites the runtime file in place also keeps its identity.

**Test.** `test_return_to_the_original_directory_hides_no_sent_blob`. In the relay simulator, `return_to_a_snapshot_with_memory_hides_no_write` is the expected failure, and `paused_or_isolated_node_votes_again_beside_a_dead_one` guards against the wait.
