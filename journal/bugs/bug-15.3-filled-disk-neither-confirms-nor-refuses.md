# 15.3 If another program fills the disks, sends are neither confirmed nor refused

**Found by** a model that tested recorded histories.

**Symptom.** No answer came in 60 s, and `recv` failed.

**Cause.** The log's writer waits for space (`tiered/log/writer.rs`).

**Fix.** The store's margin existed only in its accounting. Now it allocates a `reserve` file (`tiered/reserve_file.rs`). A write that finds the disk full shrinks that file, and freed space
returns to it first. Appends cannot use it. Of its 16 sixteenths, removals stop at 11, because their tombstones would otherwise leave nothing for deliveries and merges. Those stop at 5, checkpoints at 4,
and the rest is for the log: every vote waits for the log, also the read of markers that precedes a device's first upload.

A first version sized the file by the free space. It was then nearly empty after an upgrade on a full disk, and each restart shrank the log's share. Now the size follows the volume.

A preallocated log alone would commit removals, but not the checkpoints and merges that free their space.

**Cost.** 16 MiB of the store's margin are allocated. A node that first starts on a disk without any space refuses removals until 11 MiB are free. The file does not help where freed blocks do not reach the node:
while root has overdrawn the blocks that ext4 keeps for it, or without `fallocate`. A flush or a shard that is larger than the file is written only once there is space. Until that flush the log is not trimmed,
so a node whose peers keep writing can use up the log's share by recording their positions, and then counts as stalled (14.2).

**Test.** `test_relay_refuses_and_delivers_when_another_program_has_filled_the_disks` in `regressions/`, and `space::*reserve_file*` in `sorrel-store`. The earlier test, which remains, fills the disk once,
so the trimming of the log frees enough space for it to pass without the fix. Half of the seeds of `simulate-relay` have a reserve file.
