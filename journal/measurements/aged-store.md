# A store of production age

**Problem.** A node of the production model holds 6.4 TB in 13 shards. The store had one merge thread, merged a whole
shard in one job, and refused appends at 48 runs per shard. A merge longer than 8 minutes therefore stopped appends on
all three replicas. A cell that stayed a week was written about 40 times; the goal was 8.

## Bounded work

| Option | Verdict |
|---|---|
| A second thread for small merges, and nothing else | Ends the stall. A job, its disk reserve and what a crash discards would still be a whole shard. |
| A tree of key ranges, each with its own runs | Rejected on paper: one output file per child, and a policy that the audit's model could not share. |
| Layers of runs, merged in slices of mailbox IDs | Built, with the second thread. The policy still sees one size per layer, and the manifest records a partial merge. |

A checkpoint's small runs now share one file: 4 fsyncs instead of 3 and one per shard. The level-0 merges that follow at
low rates still sync one file each. A merged run stays in that file for up to 3 minutes, and with one body key per shard
its ciphertexts could have been matched with their copies. So each run seals its bodies under its own key, with the
body's index as the nonce. That also removes the limit of 2^32 random nonces, which a shard reached in 13 months.
The cost of all this and of records is 0.1 to 0.4 µs of CPU per cell (three alternating pairs of runs).

## Writes against the audit: the goal of 8 is missed

A scratch copy of the likelihood attack, on 100,000 mailboxes, three replicas and a week of cells, without the log or
garbage merges. A *leveled* merge includes the level's own layer, and a *tiered* one does not. Writes include the log.

| Layout | Layers | Writes | Paired |
|---|---|---|---|
| Leveled, ratio 27 (kept) | 3.9 | 39 | 3.0% |
| The same, with flushes not merged at once | 11 | 31 | 7.5% |
| Leveled, ratio 9 | 5.5 | 22 | 4.2% |
| Leveled, ratio 5 | 5.8 | 17 | 6.8% |
| Tiered, ratio 3 | 15 | 8.2 | 32% |
| Tiered, ratio 7 | 22 | 6.3 | 62% |
| The same, with an independent random time for each merge | 25 | 6.5 | 64% |

Bodies apart from their index were not built: a body's file is a layer to the operator, so they leak as the tiered
rows do, or more if they are never rewritten. Bodies in random slots of a preallocated file would leak nothing at about
6 writes, but make every drain a random read per cell and rewrite live neighbors in place.

With the full model, ratios 7, 9, 11, 13, 15 and 17 gave 5.3, 5.1, 4.5, 4.6, 4.8 and 4.1% on one seed, at 20 to 32 writes.
Ratio 17 was built on that evidence. Five seeds of `sorrel-sim audit-model` then gave 4.1 to 5.1%, two of them over the
limit, so the ratio is 27 again: 3.0 to 4.1%. One seed was too few to choose by.

The search found another leak. Shards of equal traffic reached the garbage limit together, and then had a common
boundary: 7.0% instead of 4.1% at ratio 17. The limit now differs between shards.

At 500,000 groups the model had given 5.5%, because the merge bandwidth was limited per shard. It is now limited per
node, and is twice as high: 4.6% with 64 shards per node, and 2.3% with 13 (one seed each).

## A second search

Pairing succeeds because a file dates the cells in it, and the exact counts of two mates after each date must fit one
arrival process. With `L` levels of ratio `r`, leveled merges leave `L` dates for about `L·r/2` writes, and tiered ones
the reverse. So a layout that writes files in sequence cannot have few of both. The full model, seed 1, 104,000 mailboxes:

| Layout | Layers | Writes | Paired |
|---|---|---|---|
| 1,024 buckets that merge independently, leveled, ratio 3 | 6.7 | 16 | 11% |
| The same, tiered, ratio 7 | 14 | 11 | 40% |
| Today's, with six times the bytes in mailboxes at their quota (`--full-mailbox-factor 6`) | 4.4 | 49 | 5.6% (seed 2 too) |
| That, rewriting the oldest layer at up to 6 times the newer ones instead of 16 | 4.9 | 45 | 13% |
| That, at up to 64 times | 3.9 | 69 | 4.8% |

The last three rows omit the roughly 32,000 full mailboxes, which all have the same count. With them, 5.6% is 4.3% of the
store. The 13% is overstated, because the model's two weeks then include no rewrite that drops released cells. The ratio stays 16.

Merges that write only the index leave each body in the file of its flush, which is the tiered case. Only a position that is
independent of time avoids the trade-off. The index would keep today's schedule, and so today's audit figure, for about one
write per cell. Direct I/O at random offsets of a preallocated file, one thread on a busy VM, per cell:

| Unit | Writes per cell | CPU to write, µs | CPU to drain, µs | Drained per second |
|---|---|---|---|---|
| A slot of 1 KiB in a 4 KiB block | 6 | 94 | 49 | 6,300 |
| An extent of 64 cells of one mailbox | 3, plus the wait for a full extent | 0.9 | 0.9 | 354,000 |
| Today's sequential runs | 36 to 51 | 0.2 for each write | 0.2 | 1,155,000 |

Slots cost about as much CPU per lasting cell and replica as half of a whole send does today, and a refill would be a random read per cell.
A mailbox takes 2.7 hours to fill an extent, which its cells would spend either in today's lower levels (about 27 writes in
all) or in slots (about 7, at the CPU of slots). Both need an allocator, and a file that never grows, since growth dates a
position too. Neither was built: merges take 17% of the modeled disk at 6.4 TB, and CPU per send is the scarcer resource.

## Measurements that failed

The first runs of `benchmarks/aged-store`, two processes at once, each refused about 26,000 sends and stalled for 7 and
17 s. The machine's load average reached 196 meanwhile, and a cluster on it stalled too. The benchmark printed no
timeline then. The runs below are the repeats.

Starving the benchmark reproduces this (2 GB store, `--scale 750`, one run each):

| Fault | Refused | Longest confirm | Afterwards |
|---|---|---|---|
| 1/60 of a core per thread for 50 s | 0 | 0.6 s | |
| Stopped for 17 s | 6,384 | 17.2 s | No refusal in the next 60 s |
| Niceness 19 beside six busy loops on one core for 50 s | 18,951 | 10.8 s | No refusal in the next 90 s |

The scaled memory tier holds 11 MB, or 6 s of sends, and the store refuses what exceeds it while no flush can run. 26,000
sends are 47 s. Shards stayed at 12 layers or fewer, so merges were not the cause. The default tier holds over two minutes.

The refill of a wiped node is in [bulk-import.md](../decisions/bulk-import.md).

## Shared files held merged runs

At 10,000 sends per second a shard's flush is too large to be merged at once, and shards merge by count at different times.
A checkpoint's file stayed until the last had. After 28 s a node had 2,335 MB of runs against 1,381 on 0.1.0, and `disk_bytes`
omitted the difference. A flush now shares a file only while all such files fit the size of the memory tier, and the same
load leaves 1,440 to 1,549 MB (three runs). Punching holes was rejected on paper: a scrub or an export that still reads the run would report damage.

Merges were not slower: 14 µs per send against 11 over those 28 s, and under 1 µs for both over 15 s. They start at the
ninth checkpoint, so a short run that includes a few more checkpoints shows several times the cost.

## Records

| Option | Verdict |
|---|---|
| Seals and tokens as cells | Rejected on paper: 1 KiB each, and 159 bytes of memory for every mailbox that ever existed. |
| Typed tokens and Paxos state in the store | Rejected: the store needs only the seal bit, and the merge rules belong to the node. |
| One opaque value per ID, in a section of each run, with a stored filter | Built. The manifest holds 256 digests per shard, so a restart reads no record. |

## Runs of `benchmarks/aged-store`

One store without a network, on a busy 32-vCPU AMD EPYC VM, under sends, releases and drains. The sped-up schedule skips
the two lowest levels, so the first two rows understate the bytes per send.

| Arguments | Store | Refused | Confirm p99, max | Read, written per send |
|---|---|---|---|---|
| None | 8 GB | 0 | 10, 44 ms | 94, 92 KB |
| `--store-gb 0.8 --scale 750` | 0.8 GB | 0 | 8, 25 ms | 31, 36 KB |
| `--store-gb 5 --scale 27.75 --speedup 1 --seconds 1000 --merge-mb-per-s 0.5`: real timers, 20 sends per second | 5 GB | 0 | 26, 82 ms | 50, 59 KB |

The `benchmark` example (16,000 mailboxes, two thirds of the cells acked after 500 ms) spent 1.4 of its 3.4 µs per cell on the
replication thread, and wrote each cell 2.0 times. In the audit's aged stores, 3.5% of the groups change their roster while a cell is kept.

## On separate machines

Three VMs of 4 vCPUs with a node each, and three of 8 with a gateway and generators. The network is tunnels in user space.

**Refill** (`benchmarks/refill-node`, 0320e28, 1,000 sends/s). The disk writes 1 GB/s, and two senders get 116 MB/s into one VM. The node fetched 7.07 GB in
95 s: 75 MB/s, or 65% of the link. p99 confirm per 2 s was 25 ms before and about 55 ms during it, but **above 100 ms in 8 of 48 windows, up to 166**.
A first run ended before its refill did.

**Ten minutes of the reference mix** (seed 2). In steps of 15 s, these nodes held a p99 of about 50 ms up to 7,000 scheduled sends/s (5,500 confirmed), and fell
behind from 12,000. Both runs drained without a violation or a refusal.

| Build, sends/s | p99 confirm in each 2 minutes, ms | Disk writes per send, KB |
|---|---|---|
| 0320e28, 5,600 | 88, 160, 262, 449, 762 | 87 to 118 |
| 3a285df, 4,400, other VMs | 120, 258, 303, 395, 680 | 85 to 121 |

No standing queue forms: the confirmed rate equals the scheduled one, and single windows return to 50 to 75 ms until the ninth minute. **But the tail grows with the
store, and its cause is not isolated.** The first run ended with 12.6 million cells and 27 million tombstones per node, and had merged 50 GB. Its nodes
shed about 9,000 subscriptions each as [lagging](../decisions/slow-nodes.md), which a cluster of three cannot relieve. Both builds had the adaptive detectors.
