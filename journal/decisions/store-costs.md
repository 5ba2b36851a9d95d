# The store's bytes, CPU and stalls on 30 nodes

**Goals:** 66 KB of disk writes per send on 30 nodes, where 0.4.0 wrote 92 to 96; a share of a third less CPU; and no window with a p99 above 50 ms.
**Result:** 62 to 69 KB, by the seed. The CPU and the windows miss their goals: commits take a quarter of the CPU, and the slow windows are stalls of the shared disk.

## Before and after

The reference mix at 5,000 sends/s for 70 s, on one VM with 32 vCPUs and one disk (ext4 without a journal), without LTO or a drain. The builds alternated, and differ only in this entry's changes to 58cb4bb0.
KB and µs are per confirmed send. **Only the CPU of the last pair compares**, because the host withheld CPU time in the others.

| Seed | Build | KB: all; log, flushes, merges | µs: all; nodes' threads, log, flushes, merges | Confirm p50, p99; worst 5 s, ms | vCPU wait, s |
|---|---|---|---|---|---|
| 5107 | Before | 65.5; 49.7, 11.3, 4.3 | 1,578; 914, 388, 24, 12 | 21, 36; 41 | 156 |
| | After | 61.8; 46.0, 11.5, 4.1 | 1,637; 1,013, 347, 24, 9 | 22, **983; 1,384** | 68 |
| 2 | Before | 70.7; 54.0, 12.4, 4.1 | 1,550; 889, 393, 25, 11 | 19, 81; **152** | 32 |
| | After | 69.1; 51.7, 12.7, 4.5 | 1,302; 730, 348, 23, 9 | 16, 37; **98** | 1 |
| 5 | Before | 68.4; 52.5, 11.6, 4.1 | 1,443; 809, 396, 22, 11 | 16, 28; 37 | 2 |
| | After | 64.3; 48.5, 11.6, 4.0 | 1,314; 719, 372, 22, 8 | 16, 28; 31 | 1 |

Most of the gain over 0.4.0 was there before: that release merged the flushes of these nodes at once, and the [cluster's rate](merge-schedule.md) ended that.

Of the last row's 48.5 KB of log, 35 are 11.2 cells on three replicas, and 12 are for 1.17 commits: 2 KB of padding, a parity block and an empty frame each. Manifests and the position file are under 1 KB.
The kernel does not charge a process for the inode block that each commit writes.

## Changes

| Change | Its own gain |
|---|---|
| The first of a commit's two syncs no longer wakes the node's thread. | 5.05 to 3.95 context switches of that thread per send. With the next three rows, 90 µs on it, in one pair. |
| Maintenance starts no commit while the node requests them. A record for which nobody waits is then durable after up to 200 ms, instead of 100. | At most 5% of the commits; 2% in that pair |
| Runs share one counter of faults. Maintenance locked each run ten times a second. | 0.5% of a profile of three nodes |
| The log keeps up to 32 MiB of buffers, instead of 8, until an epoch has not needed them. | Regrowing them was 1.2% of that profile, under overload. Not measured afterwards. |
| The mean frame size omits empty frames. They had halved it, so a growing log wrote zeros ahead of large frames. | Most of the log's 2 to 4 KB |
| Merges insert into the filter in batches, select the next entry in one branchless pass, and read 510 KB at a time instead of 250. | 2.53 to 1.87 µs per KB, side by side, for 630 MB of merges at a node's peak rate per shard. The three were not measured apart. |
| A memtable keeps a mailbox's keys sorted once a scan has found more than 256. Each page had built a heap of all. | 9.2 to 0.25 µs per cell for 65,536 cells, and 2.4 to 0.2 for 16,384. The first page of the larger one takes 2 ms instead of 1, and up to 12 with page faults. |
| A scan searches the memtables only if they have removed a cell of the mailbox. | 370 to 250 ns per entry of a run with cold caches, and 280 to 90 for a memtable's |

## What failed

| Attempt | Result |
|---|---|
| "Try deeper prefetches of bodies and of the log's buffer", which also removes an update's atomic operation | 1.7 to 2.3 µs per cell on the owner's thread, against 1.7 to 2.0. The samples are on the prefetch instructions, which points to the TLB. |
| "Try allocating cell bodies on another thread" | 12% less time on the owner's thread in the first 8 s, for 3% more CPU and 20 MB. The p99 was lower in two pairs of five. |
| One filter for a shard's recent layers | Not built. Filter probes are an estimated 3% of the node's thread at full size, and it would save half. |

A wrong guess: that file system metadata explained 0.4.0's bytes.

## The second sync stays

It costs 4.7 KB and an estimated 140 µs per send here. A commit of 36 KB on a busy VM, in a C program, two runs:

| Commit | Waits for the disk | CPU, µs |
|---|---|---|
| One write and sync, over written blocks | 3.0: data, inode, flush | 235, 271 |
| Two | 5.3 to 5.5 | 376, 410 |
| Two, with `RWF_DSYNC` (the disk lacks FUA) | 5.3 to 5.4 | 340, 433 |
| Two that extend the file; or that fill space from `fallocate` | 6.1 to 6.4; 6.3 | 471, 523; 480, 507 |

Within one sync, damage and a torn write leave the same blocks, so only a later write can tell them apart ([32.3](../bugs/bug-32.3-damaged-last-frame-is-taken-for-torn.md)). These were rejected on paper:

| Option | Why not |
|---|---|
| The parity block is the later write. | It saves the 4.7 KB, but two damaged blocks then drop a confirmed commit silently, which now takes three. |
| The next tick's frame is the later write. | Every vote waits one more tick. A tick that is longer by as much saves as many disk requests, and packets too. |
| One flush after both writes | A power loss can keep only the later one, and the node would report damage after an ordinary crash. |
| An empty frame of 512 bytes | It lowers only the count: disks write 4 KiB. |

So the log's cost follows the number of commits, at about 320 µs and 10 KB each, and the [tick](data-path.md) sets that.

## The slow windows

A sampler read the state of every node's main and log thread, and the disk's counters, every 10 ms. In the runs with a slow window, the stalls that it printed were all of **log threads that waited for the disk**, and none of a main thread.
In the worst, a flush of the disk took 50 ms, and the disk wrote 90 to 140 MB/s where the load needs 310. It discarded at most 1 MB and read at most 26 MB per stall, so no deletion or merge was ahead of the log.
One window of 129 ms had no stall above the sampler's 45 ms, and is not explained. Thirty nodes share this disk, so no majority hides it. The log is three quarters of the bytes, so pausing flushes could not cover such a slowdown.
