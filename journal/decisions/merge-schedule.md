# A merge schedule that follows the cluster's rate

**Problem.** Three goals conflicted over one constant, the flush rate per node up to which each flush is [merged at once](run-boundaries.md).
At 0.8 MB/s the audit's model missed its 5%, and a fresh store of large blobs leaked more than 0.3.0 ([30% against 24%](upload-once.md)). At 1.8 MB/s, 30 nodes at 2.2 MB/s each merged some flushes,
because the rule divided by 10 s although checkpoints came after 6 to 10. And a full store rewrote each lasting cell 28 to 36 times.

**The node's rate was the wrong measure.** A mailbox hides among those of the whole cluster. Three nodes that each flush 5 MB/s hold few mailboxes, and 30 at 2.2 MB/s hold four times as many.
0.3.0 had a limit per shard, which amounted to 4 MB/s per cluster; replacing it with one per node caused the regression.
The store now scales its rate by its share of the shards, and measures it as a moving average over the real intervals. A cluster is *quiet* up to 8 MiB/s, which is about 700,000 groups of the model.

## Fresh store of large blobs

1,200 devices and about 1,000 blobs on three nodes, at about 5 MB/s. Percent paired with credentials, on a busy machine; from disks alone it is 0.

| Build | Seeds 1 to 6 | Mean |
|---|---|---|
| 0.3.0 | 19.7, 17.5, 29.7, 18.7, 16.8, 26.3 | 21.5 |
| 1.8 MB/s per node (17fbd778) | 20.8, 14.8, 29.2, 22.0, 16.8, 30.3 | 22.3 |
| 8 MiB/s per cluster (1cb9dfa8) | 16.9, 20.1, 20.6, 21.8, 16.3, 24.6 | 20.1 |

The standard error of each mean is 1.3 to 2.6 points, so the earlier difference hardly repeats here. Two runs with more generator threads gave 19.5 and 26.7 for 0.3.0, and 27.8 and 28.4 for 17fbd778.
Totals alone pair about 16 to 18%, whatever the layout.

## Fewer rewrites for a larger population

`sorrel-sim audit-model --release-after 7d`, 256 shards, seed 1. The runs of 700,000 groups attacked 2,500 mailboxes, for an error of 0.4 points. Rewrites omit the log and the flush.

| Groups | Periods, in units of 3 minutes | Flushes merged at once | Rewrites | Layers | Paired |
|---|---|---|---|---|---|
| 50,000 | 1, 27, 729 (**kept if quiet**) | Yes | 36.9 | 4.1 | 4.2% |
| 50,000 | Every power of 3 | Yes | 21.0 | 6.0 | 10.6% |
| 700,000 | 1, 27, 729 | No | 28.5 | 7.1 | 3.0% |
| 700,000 | 1, 9, 27, 243, 729 (**kept otherwise**) | No | 17.0 | 7.8 | 4.2% |
| 700,000 | 1, 3, 27, 81, 729 | No | 16.3 | 7.9 | 4.4% |
| 700,000 | Every power of 3 | No | 13.6 | 8.4 | 5.4% |

The variants differ only in `LEVEL_TICKS`. With staggered checkpoints in the model and 5,000 targets, the kept one gives 3.8, 4.2 and 2.7% for seeds 1 to 3, at 17.3 rewrites.
With `--full-mailbox-factor 6 --node-shard-count 26` it gives 4.1%, at 23 rewrites. The quiet one then gives 3.9 to 4.8% for five seeds of 50,000 groups and 2.9% for 160,000, at 39 rewrites.
The busy schedule's times include those of the quiet schedule, so replicas that disagree near the limit reveal no further boundary. The rate only stands for the population: a small cluster with heavy traffic gets the cheaper schedule too.

**Cost.** Merges take 2.6 µs per KB on three nodes. With 10.6 KB of lasting cells per send, 17.3 rewrites are an estimated 480 µs per send, instead of 790. A store of 6.4 TB that is mostly full mailboxes needs 26 rewrites, or 720 µs, where the quiet schedule needs 49.
In a profile of merges, AES is 26%, the kernel 30% and the index about 25%. So copying ciphertexts under a key that outlives a run would gain a quarter at most, and let two disk images be matched. It was not built.

## Many shards

With 2,048 shards, a quiet node merged 200 flushes a second, each into a file of its own. Omitting those merges gives 6.4, 5.7 and 5.2% for 50,000 groups, against 4.7%, so they stay.
Above 256 shards, one job now writes up to 8 MiB of them to a shared file. `benchmarks/operations shard-count` then gave 1.14, 1.11 and 0.86 times the CPU of 64 shards on a heavily loaded machine, against 2.1 before this and a change of the core.
Smaller nodes keep a file per merge, because shared files are harder to free on a [filled disk](../bugs/bug-20.304-shared-file-stays-on-full-disk.md).
