# 33.3 A node returns from a copy or a snapshot with memory, and votes without a write

Open in part: see the remainder.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** A crashed node runs from a copy that has its runtime files, and later from the original again. Or its virtual machine is reverted with its memory. While the other holder of a write is down, a device is `synced` without that blob. It arrives when that holder returns.

**Cause.** A runtime file proves a start wherever it was copied to, and a resumed process does not start at all.

**Fix for the copy.** The runtime file's checksum covers its own device, inode and birth time. The data directory's identity would be the wrong one: a moved directory beside the original runtime file is still proven correctly.

**Fix for the snapshot** (`context/peer_clocks.rs`). No link survives the restore, and the machine's monotonic clock continues from the snapshot. Heartbeats carry the wall clock. A new link whose peer has gained over 2 s
counts only after a round trip on a link that counts, also a gateway's. Without one, the node clears its runtime files and starts again inside its process, so the start rule and the control group's own guard apply.

| Option | Verdict |
|---|---|
| A round trip with a process that has heard the node without a gap, and no clock | A node that was paused or cut off has none. Of three nodes with one down, a pause of 6 s would stop all writes until that one returns. |
| Only the clocks | A peer that reboots with a wrong clock would restart all its neighbors at once. |
| Any heartbeat on an older link refutes the gain, and only a running process checks | Built first. The new fault `memory-rollback` refuted it in 6 of 150 seeds. A process that ends just after the restore leaves a valid runtime file, so the offset is now in a runtime file too. And a partition can deliver an old link's heartbeat late, so it takes a round trip. |
| Only peers refute a gain | Landed first. A tester then stopped a relay of three nodes, one of them down, with a clock that was 3 s ahead after a reboot (77.1). A constant skew did that too, because a restart forgot the offsets of the peers that were down. |
| A margin below 2 s | A reboot sets the clock from one with a resolution of a second. Beside a dead node, that reboot would wait. |
| The hypervisor's generation ID | Linux does not let a process read it. |

**Cost.** 11 bytes per heartbeat. A machine that was suspended until its links closed starts as after a power loss. So does a node that has kept no link to any peer or gateway, if every peer that it then reaches has a clock that has jumped ahead.

**Remainder.** The clocks show nothing if the restore follows the snapshot within 2 s, if the hypervisor advances the monotonic clock, or if the first peer has set its clock back. A peer or gateway on another machine that is restored with this one refutes the gain ([77.3](bug-77.3-neighbor-on-the-same-machine.md)).
The finder's QEMU script restores after 0.5 s, and still fails. With 3 s between the two it fails before the fix and passes with it (one run each). The control group's links are not checked during those 3 s.
A backup that overwrites the runtime file in place keeps its identity.

**Test.** `test_return_to_the_original_directory_hides_no_sent_blob`; `lost_time` in `sorrel-node`; in the relay simulator `node_that_returns_to_a_snapshot_with_memory_pulls_from_its_partners`, `runtime_file_from_a_snapshot_with_memory_proves_no_start`,
and four tests that no pause, partition or wrong clock causes a restart. `return_to_a_snapshot_with_memory_within_two_seconds_hides_no_write` and `return_of_two_machines_to_snapshots_with_memory_hides_no_write` are the expected failures.
