# The store's part of the tail

**Problem.** Thirty nodes on one disk had a p99 confirm of 69 to 223 ms and wrote 105 KB per send, where 0.1.0 had 26 ms and 66 KB.

All runs: the reference mix on a quiet 32-vCPU VM with ext4 without a journal, without LTO, **one run per row and another seed in each**. The log's bytes vary by about 20% with the seed.

## Steps, 30 nodes with 256 shards

| Step | KB per send | Confirm p50, p99; worst 5 s, ms | Note |
|---|---|---|---|
| Before | 108 | 25, 303; 1,655 | The host withheld 94 CPU seconds. |
| A busy node does not merge flushes at once | 76 | 14, 59; 69 | Windows alternate between 28 and 68 ms. |
| [One fsync per commit](../decisions/one-sync-commits.md) | 88 | 13, 54; 140 | Faster commits are more commits, at 6 KB each. |
| Checkpoints after a random 60 to 100% of the interval | 93 | 16, 48; 117 | The alternation ends. |
| Paced flushes and merges | 82 and 73 | 11, 30; 59 and 18, 46; 146 | In the second run the host withheld 181 s. |
| The node's longer ticks and event loop, and the changes below | 64 | 14, 24; 28 | 1.4 commits per send instead of about 5 |
| No zeros ahead of the log | 64 | 14, 25; 35 | The log's thread wrote 49 KB instead of 53. |

The last row disabled the zeros entirely. The tree keeps them while frames average under 16 KiB, which was not measured apart, nor on a file system with a journal.

A wrong guess: that halving the fsyncs would lower the bytes. The tick, not the disk, must limit the commit rate.

## Shard count

Maintenance visited every layer ten times a second, each merge rewrote the manifest, and once shared files reached the size of the memory tier, a checkpoint synced one file per shard.
Now each shard caches its totals, merges cause at most 200 KB of manifests per second, and the limit of shared files follows the number of runs. These were not measured apart.

| Nodes | Shards | Nodes' and gateways' µs per send | Flush; merge threads, µs |
|---|---|---|---|
| 3 | 64 | 654 | 33; 30 |
| 3 | 256 | 479 | 22; 18 |
| 3 | 2,048 | 589 | 35; 27 |
| 30 | 256 | 1,330 and 1,350 | 31; 21 |
| 30 | 2,048 | 1,373 | 46; 24 |

The seeds differ more than the shard counts: the devices' CPU was 2,221, 1,354 and 1,798 µs in the first three rows. A quiet node still merges each flushed shard into its own file, so there the cost grows with the shard count.

## Growth on the node's thread

One insertion could rehash a million entries: 257 ms for tombstones, and 60 ms for records. A table above 8,192 slots now divides into 256 segments with different load limits, so 256 insertions move under 20,000 entries.
The record cache empties one segment at a time, and a scan of cell IDs returns a cursor after 2,048 entries. Reads that confirm or discard a damaged cell still block.

## Rewrites against the audit

`sorrel-sim audit-model --release-after 7d`, seed 1. Writes include the log and the flush.

| Groups; flushed per node | Flushes merged at once | Writes | Layers | Paired, 64 shards | 256 shards |
|---|---|---|---|---|---|
| 50,000; 0.6 MB/s | Yes | 38 | 3.9 | 4.4% | 4.2% |
| 50,000 | No | 30 | 7.0 | 5.7% | |
| 70,000; 0.84 MB/s | No | 30 | 7.0 | **5.7%** | 5.0% (seed 2 too) |
| 150,000; 1.8 MB/s | No | 30 | 7.0 | 4.7% | |

So the limit became a rate per node: below it the rewrites are cheap, and far above it the larger population hides a mailbox. At 800 KiB/s, the first choice, a node just above it missed the audit's 5% by up to 0.7 points.
The limit then became 1.8 MB/s, with which 100,000, 145,000 and 160,000 groups give 4.4, 4.1 and 4.4%. The rule divides a flush by the full 10 s, although a busy node checkpoints after 6 to 10 s, so only a node above 3 MB/s never merges at once.
That rule was [replaced](../decisions/merge-schedule.md) by one on the cluster's rate.
The wrong guess was that the population would compensate sooner. A node of the reference mix at the average production rate flushes about 1.5 MB/s, and merging that at once costs 32 KB per send.
Not tried: freezing all replicas at the same wall-clock times while staggering only the writes, which would give one set of boundaries instead of three.

Merges cost 2.7 µs per KB on three nodes, small and large ones alike. For 10 lasting cells per send, 36 rewrites are an estimated 1,010 µs, and 28 are 790. That is far more than their AES alone, and more than the rest of a send.
A lower level ratio fails the audit ([aged-store.md](aged-store.md)), so what remains is the cost of one rewrite: copying ciphertexts under a key that outlives a run, and larger reads.

## With the cluster's rate, and fewer copies

Full-length runs with seeds 2, 5 and 10, on a quiet VM without LTO. KB and µs are per confirmed send.

| 30 nodes | Seed 2 | 5 | 10 |
|---|---|---|---|
| Written KB: all; log, flushes, merges | 64.5; 47, 13, 5 | 60.2; 44, 12, 4 | 55.6; 41, 11, 3 |
| Confirm p99; worst 5 s, ms | 41; 52 (the host withheld 213 CPU seconds) | 22; 24 | 22; 23 |

| Step, on three nodes | Threads | Before, µs | After, µs |
|---|---|---|---|
| A commit is encrypted in the buffer that received its records, and its parity takes four blocks per pass | Log | 33, 32, 34 | 27, 28, 29 |
| Tag bytes in the memtables, and one array of filters per shard | The node's, and its links | 244, 210, 235 | 256, 223, 219 |

Flushes take 21 to 24 µs, and merges 15 to 19. The second step has **no measurable gain** at this size.
The guess was that long probe sequences missed the cache. The time is mostly in the prefetch instructions themselves, so memory bandwidth or the TLB limits it. The step stays for shards of 20 layers, where it was not measured.

## The log as the memory tier: not built

A cell is copied to the log's buffer and to a reused body. The third copy, into the frame, is gone. Keeping bodies in the log's segments would save the copy into a warm buffer, an estimated 2 to 4 µs per send.
But acked cells would occupy their segment, so three nodes would checkpoint every 1.9 s instead of every 4.5, and flush an estimated 48% of their cells instead of 38%. Moving survivors out of old segments copies as many cold bytes as today.
These are estimates; neither design was measured.

## The cost by kind of write

Per confirmed send of the reference mix, over all replicas, on a quiet 32-vCPU AMD EPYC VM with ext4 (one run each, without LTO):

| Nodes, sends per second | Log | Flushes | Merges of the first 80 s | Confirm p99 |
|---|---|---|---|---|
| 30, 5,000 | 49 KB, 289 µs | 13 KB, 28 µs | 5 KB, 18 µs | 25 ms |
| 3, 7,000 | 36 KB, 37 µs | 12 KB, 22 µs | 7 KB, 18 µs | 28 ms |

These runs had the lower limit for a busy node. Each commit adds about 6 KB of padding and parity. **A full store costs much more.** In the audit's model, merges rewrite a cell that stays for a week 36 times, or 28 times on a busy node.
At the measured 2.7 µs per KB and 10 lasting cells per send, 28 rewrites are an **estimated** 790 µs per send. A restart takes 0.05 s, or 0.45 s after a crash.

`benchmarks/aged-store` runs a week of merges on an 8 GB store, **scaled** from 6 TB with its memory and schedule, on a **modeled** disk
of 500 MB/s. With store format 2, at 555 sends per second, it refused none and confirmed in 10 ms at p99.
