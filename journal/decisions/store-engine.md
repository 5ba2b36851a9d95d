# The storage engine

**Problem.** A node may spend about 2.5 µs of CPU per cell per replica, and the store should take under half. Prior
measurements put RocksDB and fjall at 22 to 29 µs per insert, and an engine's sequence numbers are timestamps in
effect. Most cells are acked within milliseconds; the rest stay for up to years.

## Candidates

| Candidate | Commit |
|---|---|
| A. Everything through fjall, with key-value separation and a group-commit thread | `cafdfcd`, tuned in `e6867c7`; the baseline, `43b37f7` |
| B. Own log, memory tier and sorted runs; merges by size ratio at random times | `c301d38`; audited at `9abed6c` |
| C. The same, with merges on a schedule that replicas share | `60f74e9` |
| D. C with direct I/O for bodies, and each flush merged at once | `97d3f68`, in the tree |

`benchmark --rate 40000 --seconds 60 --dormant-percent 70 --evict-page-cache`: 1.7 GiB stored, 6 to 7 times the
resident memory of B and C, with the files evicted from the page cache every second. Three alternating runs each. The
machine was shared, at a load average of 65 to 157 and with a busy disk, so latencies are noisy: the worst runs of B
and C overlapped another job that did little but fsync.

| | A | B | C |
|---|---|---|---|
| Cells per second | 14,000 to 25,000 | 40,000 | 40,000 |
| CPU per cell, µs | 35 to 42 | 6.9 to 8.0 | 6.5 to 7.5 |
| Confirmation p99, ms | falls behind: 36,000 to 107,000 | 29, 38, 406 | 18, 33, 2,105 |
| Write amplification | 2.2 | 2.6 | 2.5 |
| Peak memory, MiB | 353 to 383 | 250 to 301 | 241 to 317 |
| Restart after a graceful stop, s | 1.1 to 2.6 | 0.07 to 0.5 | 0.09 to 0.6 |
| Mailboxes paired from disks alone | 16% | files as opaque as C's; not run | 0% |
| Paired with credentials, modeled aged store | not run | 24% | 5.0 to 5.3% |

B and C cost the same, and C leaks far less; see [run-boundaries.md](run-boundaries.md). A writes slightly less,
because it rewrites no bodies, and that is also why its files keep the arrival order.

D was compared with C later, with the same arguments and `--warmup-seconds 0`, in three alternating runs each at a load
average of 92 to 193. The benchmark then acked after 500 ms instead of 20. Three further runs of D alone had a p99 of
88, 280 and 369 ms.

| | C | D |
|---|---|---|
| CPU per cell, µs | 6.8 to 7.1 | 6.3 to 6.6 |
| Confirmation p99, ms | 18, 40, 1,322 | 34, 54, 107 |
| Write amplification | 2.6 | 2.5 |
| Peak memory, MiB | 246 to 425 | 248 to 300 |
| Restart after a crash; after a graceful stop, s | 0.4 to 1.1; 0.1 to 0.6 | 0.3 to 0.4; 0.03 to 0.04 |
| Paired with credentials, modeled aged store | 5.0 to 5.3% | 2.9 to 3.6% |

In both comparisons memory was scarce only through that eviction; no limit of the operating system was set.

Rejected on paper: fjall or RocksDB ingestion as the cold tier (prior measurement: 5 to 12 µs per survivor, and
encryption would have to go below the engine); one run per shard, rewritten at each checkpoint (no leak from
boundaries, but the whole store is written every 10 s); bodies in randomly chosen slots (one random write per cell).

## The cost of a cell

Measured on this VM: a dependent load 180 to 250 ns, even within 2 MiB; a 1 KiB copy to cold memory 250 ns; a first
touch of memory 4.3 µs per KiB, probably because the host takes free pages back; a commit with a 1 ms sleep 150 µs of
CPU, from 4 KiB to 1 MiB; a buffered append with fsync 0.55 µs per KiB, and a direct one 0.25.

The roofline at 100,000 cells per second with a third surviving is therefore about 2.0 µs: two copies 0.5, log copy and
encryption 0.33, commits every 4 ms 0.38, one miss for each append and ack 0.42, and 1.1 for each survivor 0.37.

Steps, at that load. Each is one or a few runs on the shared machine, so differences under 1 µs are noise.

| Step | Commit | CPU per cell, µs | On the owner's thread |
|---|---|---|---|
| B-trees per mailbox, a sorted summary table, a lock per log record, commits every 2 ms | `bcfdbe1` | 7.8 to 8.1 | 4.7 to 5.3 |
| Standard hash tables, summaries sorted only at a flush, reused bodies, an unlocked log buffer, 4 ms | `1af0af4` | 7.6 | 4.0 |
| Inline hash slots, all touched before the first is used | `f46c578` | 4.8 to 6.6 | 2.8 to 3.5 |
| Prefetch instructions, across 16 updates and in the flush; a cheaper load generator | `c301d38` | 4.2 to 4.4 | 2.2 to 2.3 |
| Prefetch within one update only | `00bccab` | 3.4 to 4.0 | 1.6 to 1.9 |

The second row bundles four changes, which were not measured apart. The last row was measured an hour after the others,
so it does not show that less prefetching is faster.

**The target of about 1.2 µs is missed by a factor of 3**, and the result is within 2 times this VM's roofline. A
profile of the whole node put the store at about 20% of the replication thread's user time.

## Wrong guesses

- That encryption and copying would dominate. AES-GCM is about 5%. Cache misses dominate, because 2 KiB of traffic
  per cell empties the cache within a few hundred cells: even the ack of a cell from 20 ms ago misses at every level.
- That a standard hash table is one miss. Control byte, index and entry were three in sequence.
- That prefetching across a batch would pay in the relay as it did in the benchmark. It gained 1% of node CPU, so the
  method was removed.
- That one fsync at startup makes the last log frame durable. After a failed fsync the frame stays readable but is
  never written. The relay simulator found this; the store's own crash test had always followed an I/O error with a
  power loss. Recovery now rewrites that frame.

## Other decisions

- **Bodies are sealed once**, under a shard key and a random nonce, so a merge copies them. Sealing per run would add a
  decryption and an encryption per rewrite. The price: two snapshots of a disk show which ciphertexts are new.
- **Runs went through the page cache** while a cold read blocked the replication thread. Bodies now bypass it, which
  saves a copy and a fresh page per four cells; indexes still use it, because every removal needs them.
- **The log alternates between two files** and overwrites them, so a commit allocates nothing. The epoch keys are in
  the manifest, so old frames need no erasing.
- **Filters exist only in memory**, within a budget. That keeps them out of the restart and out of the file format.
- **Checking the crash test.** Eight deliberate bugs were injected: five missing syncs, the missing rewrite above, and
  two that drop a tombstone too early. The random test found seven, one of them only at seed 37. The eighth, the directory sync before
  the manifest's rename, needed a test that stops a checkpoint after each operation.

## Cold reads

**Problem.** A read that missed the page cache stopped the node's one replication thread, for 0.4 ms per run on an idle
disk and for as long as the queue on a busy one. A reconnect storm is hundreds of such drains per second and node.

| Option | Verdict |
|---|---|
| Asynchronous store calls with continuations | Rejected on paper: seven call sites would become state machines, each with a stale view to revalidate. |
| Ask before each operation whether its mailbox is resident | Rejected on paper: a second set of filter probes for every append. |
| Try with `RWF_NOWAIT`, fail without a change, load on a thread, repeat the input | Built. The hot path is unchanged, and to the protocol it is a delayed message. |

A miss costs the thread 10 µs at the median and 113 µs at p99, measured on 300 evicted ranges. Part of that is the
kernel starting the read itself: all 300 were cached a second later. The simulated disk got a page cache that writes
do not fill and that is emptied at random, so the simulator's seeds take these paths.

## Second round: CPU and bytes

The benchmark now acks after 500 ms, as devices do, prefetches 16 updates at a time and omits a warmup, so its figures
are not comparable with those above. Alternating runs, at a load average of 45 to 170:

| Version | CPU per cell, µs | On the owner's thread | Restart after a graceful stop, ms |
|---|---|---|---|
| Before | 3.6, 3.7; 4.7, 4.9, 5.0; 4.2, 5.0, 4.7 | 1.4 to 2.1 | 59 to 336 |
| One SipHash per change, interpolated summaries, flat filter list, direct bodies | 3.4, 3.4; 4.5, 4.4, 3.9 | 1.3 to 1.7 | 94 to 249 |
| Also the new merge policy, bounded frames and parallel directory reads | 4.7, 4.2, 3.2; 4.5, 4.3, 4.3 | 1.4 to 2.0 | 18 to 89 |

That is about 10%, and the changes of one row were not measured apart: each is below the noise. **The aim of 1 µs is
missed by a factor of 3 to 4.** The profile is flat and bound by memory latency: owner 45%, flush 27%, merges 15%, log
12%. Encrypting a cell for the log, its commit's share and two cold copies alone are about 1 µs on this VM.

The reference mix wrote 50 KB per send against a floor of 36, and now 36 to 40. Two changes landed together. On paper,
10 KB were zeros written ahead of a growing log, which large frames now do without, and the rest were level-0 merges.

Not built: at 100,000 cells per second a checkpoint comes every 2 s, so a third of the flushed cells are only waiting
for a delayed ack. Holding the flush for 0.7 s and omitting them would save an estimated 0.5 µs per cell. But a run
would then depend on log records after its checkpoint, and at one checkpoint per 8 s the gain is a quarter of that.

Memory was 160 bytes per mailbox only because the test had each mailbox in few runs. With each in every run it was
238. Limiting the runs under memory pressure gave 221 to 241, and replacing the summary tables one shard at a time
instead of all together gave 159.

Reading fsync(2), open(2), readv(2) and statx(2) against the code found three gaps: new log files were never synced,
only their directory; a data directory that an earlier, crashed start had created never had its parent synced; and an
alignment above 4 KiB would have failed every direct write. The simulated disk now loses unsynced new files and checks
alignment.
