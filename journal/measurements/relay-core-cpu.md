# The relay core's share of a send

`benchmarks/count-work` on d6db4835, without LTO: 322,000 instructions and 79 allocations per send on the nodes. The profile is flat. Its largest entry is the SHA-256 of channel keys, at 6%, which valgrind runs
without the CPU's extension. No function of the relay core has 1%.

| Step | Million instructions on one node, of about 430: before | After | Gain |
|---|---|---|---|
| A record is cloned as a slice. `SmallVec` cloned it byte by byte, twice per ack and replica. | 12.4 | 1.4 | 2.6% |
| A write looks up only the peers that are short of space, and a status one record per shard. | 4.1 | 0.6 | 0.8% |

These are callgrind's costs of the affected calls. The second run's total is not comparable, because the machine was so busy that links were reopened, and their handshakes counted.
Ciphers, copies and the kernel are most of the time, so both steps together are about 1% of a send's CPU, and were not timed.

| Not changed | Share of the instructions | Reason |
|---|---|---|
| SipHash of each cell and record, for the digests | 6% | It is in the stored format. |
| SipHash in the standard hash tables, such as that of many unacked cells | 2% | Writers choose those keys. |
| `extend_from_slice` for each field of a message | 5% | It is a call only without LTO. |
| A vector and an `Arc` per decoded write, and a box per request | Over half of the allocations | Borrowed views would have to outlive parked reads and pending writes. The allocator has under 2% of the time. |

## Many shards

With 2,048 shards at 700 sends/s, about 11% of a node's samples were the core's periodic work: 4.9% for the status, about 3% for heartbeats, and 0.9% for the start rule. Anti-entropy now keeps a shard's peers inline
instead of in a tree. That step's own gain was not measured. The store's merges were the larger part of the difference from 64 shards.
