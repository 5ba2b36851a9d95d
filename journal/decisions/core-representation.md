# The core's work per send: small steps instead of borrowed views

**Goal:** half the instructions of the node's thread outside the store and the sockets. **Result: 15% fewer of those, a quarter fewer allocations, and 2 to 3% of the nodes' CPU time. The goal is missed.**

Both builds are 58cb4bb0 with fat LTO, one of them with only the commits below. The machine had a load of 70 to 230 on 32 vCPUs, so each pair ran at the same time, with `benchmarks/dilated-fleet` at 5,000 dilated sends/s and data on tmpfs.

| Per confirmed send, nodes | Before | After |
|---|---|---|
| Instructions of `benchmarks/count-work` (1) | 229,000 | 212,000 |
| Those of the core, the codecs and the driver, per four writes (1) | 103,000 | 87,000 |
| Allocations; copied KB (1) | 75; 303 | 56; 302 |
| µs on 3 nodes | 338, 333, 324 | 333, 324, 305 |
| µs of their gateways, which show the noise | 150, 146, 140 | 144, 146, 138 |
| µs on 30 nodes | 914, 1,017 | 895, 1,004 |

(1) One run each, before the last two commits. A run whose 0.7 s include a checkpoint counts about 8 more allocations.

## Where the time goes

Shares of a node process's samples before the changes, by the symbol that was running:

| | 3 nodes | 30 nodes |
|---|---|---|
| Core, codecs and dispatch | 18% | 14% |
| Allocator; copies | 5%; 5% | 4%; 3% |
| Ciphers and hashes | 9% | 6% |
| Store, on the node's thread | 14% | 7% |
| Kernel, on the node's thread | 18% | 35% |
| TLS, clocks and the rest | 6% | 12% |
| Other threads | 24% | 20% |

**The instructions are not what costs.** The hottest addresses of the core are loads that miss the cache: a shard's entry, the allocator's free list, a subscription, a pending write. Each is below 0.4%, except the free list at 2%.
A build without LTO executes about a third more instructions, mostly calls that LTO inlines, so its profile points at the wrong functions. The fixes since 17fbd778 added only checks of under 100 instructions each to a write.

## Each change

Instructions are per four writes, from the affected functions in callgrind. No single change is large enough to be timed here.

| Commit | Gain by itself |
|---|---|
| "Look up peers by index" | 2,700 instructions |
| "Check the shards of a steady node less often" | 2,400 instructions with 256 shards. Tombstones rotate up to a second later. |
| "Hash an unacked cell's ID as one integer" | Up to 3,000 instructions. It is still SipHash. |
| "Shorten the common path of four steps of a write" | 2,700 instructions |
| "Encode request IDs with a fixed width" | 1,100 instructions, and up to 2 bytes per write and vote |
| "Skip the tally while a write has too few votes"; "Encode a record in one pass, and halve its size in memory" | 450; 480 instructions |
| "Keep the short lists of a write and an ack inline" | 10.6 allocations |
| "Decode a write or a removal with one allocation" | 9.2 allocations. Serde builds an `Arc` from a `Box`. Both steps together cut the allocator's fast path by a fifth of its samples. |
| "Avoid cache misses on shard entries and the node's queues" | 0.4% less in the handler, most of which the prefetch pass now takes |
| "Segment a hash map only once it is large" | The lookup of a mailbox's subscriptions fell from 0.7% to 0.4% |
| "Visit only the gateways that have a scan waiting"; "Signal a new log position without a watch channel" | Not measured. The first matters with a hundred gateway links, and these runs had two or four gateways. |
| "Store the recent changes of each shard contiguously" | Not measured: its search was 1.7% of the node's thread on 30 machines, and is 0.1% here. It keeps four times as many changes, for up to 1 s. |

The last one first **lost** 0.5% to the expiry's binary search and 0.5% to appends that missed the cache, with 256 shards per node.
"Expire recent changes without reading them" and "Prefetch the recent changes of a write's shard" removed both.

## What failed or was not built

| Option | Result |
|---|---|
| A push's nonce from AWS-LC's GMAC, without the copy ("Hash a push for its nonce without copying or encrypting it", reverted) | In a loop, 232 ns against 300 at 1.1 KB, and 803 against 2,288 at 16 KB. In the node it took as many samples as it replaced. |
| X25519 through the Edwards form in curve25519-dalek; its ladder | 44 and 50 µs against AWS-LC's 21. A channel lasts an hour for one mailbox, so their number is fixed by the privacy rule. |
| HMAC from ring or RustCrypto for HPKE | 416 and 297 ns against 334, seven times per channel |
| No purging in mimalloc | 235 µs against 238. Page faults were 7% only while a young process grew. |
| Borrowed views of writes | Not built. Decoding and dropping peer messages are about 3.5% without LTO, of which views might remove 2%. The `Store` trait, the prefetch pass and the simulator's oracles all read decoded cells. |
| One encoding for all replicas | Not built. Two thirds of the encoding's 1.6% is the copy of the bodies into each link's buffer, which would remain. |
| One vote per link and commit | Not built: an estimated 0.4%, and no fewer packets |
| Keeping the expanded key for a write's response | Not built: 190 ns per write, against nine more cache lines per pending write |

## What stands in the way

A core that cost nothing would save under a fifth of a node's time, and an eighth of a send's on three nodes. On 30 nodes, packets, wake-ups and commits take half.

With a zone down on 30 machines, two B-tree searches are 7% of the node's thread. They are probably those of `MissedChanges::record_update`. A hash index would need a second, ordered one for the pages, and was not built.

**Wrong guesses.** That fewer allocations would cut the allocator's time in proportion, that page faults were churn, and that a gain in a loop carries over to code that starts with a cold cache.
