# The gateway's data path

A gateway ran one Tokio task per connection and two per link. A request passed through the buffers of rustls and of the WebSocket library, and through a locked queue. The router
woke tasks and owned link senders, so it was not free of I/O.

## Steps

Counts are per confirmed send, from `benchmarks/count-work` without link-time optimization. Instructions exclude ciphers and copies.

| Build | Instructions | Allocations | Copied KB | System calls | Confirmed/s of 6,000 |
|---|---|---|---|---|---|
| 0.3.0 | 89,000 | 37 | 198 | 7.4 | |
| Shared writes, on tasks (d9ba9eed) | 71,900 | 31.1 | 154 | 6.9 | 5,830 |
| **One event loop**, with its own WebSocket frames and reused output buffers (4a8a338e) | 203,600 | 21.2 | 133 | 7.1 | 4,720 |
| Bounded work per tick, and changes to the codec (60d4259b) | 176,200 | 19.5 | 133 | 6.7 | 5,580 |
| **Slices of a device's message** (30a94f87) | 195,900 | 14.1 | 129 | 7.6 | 4,980 |
| **Masks removed a word at a time** (99d5dee4) | 61,100 | 13.6 | 136 | 7.1 | |
| **One refill of a token bucket per round,** with changes to the wire format and the devices | 53,900 | 12.4 | 122 | 7.1 | |

Each row is one run. Valgrind made some fall behind, which raises their counts per send by up to a fifth. So the loop by itself saves a third of the allocations and a seventh of the copies, and the
slices a further quarter of the allocations. Neither saves a system call. The loop's instructions are hidden by its first way of removing masks, which took over 100,000 per send.

CPU time in µs per send, of three clusters that ran side by side at 2,000 sends/s on a busy machine. It is one run, and only its ratios count.

| Cause | 0.3.0 | On tasks | Event loop |
|---|---|---|---|
| Kernel: sends | 81 | 76 | 75 |
| Kernel: receives, polls, sleeps, faults | 35 | 30 | 30 |
| AES | 29 | 26 | 26 |
| Copies | 19 | 17 | 15 |
| Allocator | 18 | 17 | 10 |
| Tokio | 21 | 19 | 1 |
| rustls, WebSocket | 16 | 15 | 15 |
| Router, encoding, other | 34 | 36 | 35 |
| **Total** | **253** | **235** | **205** |

**The goal of half is missed: the gateway saves a fifth.** Kernel and AES are 131 of the remaining 205 µs, so no change to our own code reaches it. A send needs about three packets to devices.
On loopback each also pays for the receiver's stack. The rest is flat, and mostly the cache misses of the first touch of a connection and its keys.

On three nodes at 5,000 sends/s, a later profile has 54% in the kernel, 8% in copies, 7% in AES and 3% in hash tables. No other function has over 1.2%. Prefetching or fewer look-ups could
save an estimated 4% of the gateway, or 1% of a send, and were not built.

## Work that grew with the connections

| Before | Now |
|---|---|
| Timeouts, revocation, a new key, eviction and the drain each scanned all connections. | One cursor visits at most 1,024 per tick. A message first applies pending settings, so a revoked token sends nothing more. |
| A failover sorted all subscriptions, and their table rehashed at once. | 256 segments. A tick visits about 8,192 entries and moves at most 512. |
| The output limit sorted all connections. | Those with 32 KiB or more are kept in order. |
| The expiry of addresses held the lock that a closing connection takes. | Batches of 256 in an ordered map. |
| A saved budget rewrote its file. | It appends 48 bytes, and the listener's thread compacts. A worker that saves during a compaction still waits for it. |
| Handshakes ran between requests. | Each worker has a connector thread. |

Two scans remain. That of the open writes is bounded by `worker_request_bytes`. That of the subscriptions runs only if a node leaves the list while it still has some.

## Coordinators

With 4 gateways every one of 30 nodes coordinated, and most peer links carried less than one message per tick. In single runs of the nodes, two coordinators per gateway saved 155 µs per send, and one saved 190.
So a worker starts with one, and doubles that with its load. A cluster of three nodes already shows one node all copies of a blob, and the threat model says so.

Under overload this needed [further rules](gateway-saturation.md).

## Rejected, and wrong guesses

- **An arena for received messages** would save two allocations per message, but one slow write would keep a whole chunk allocated. Each message has its own allocation, and a small write that is open for 100 ms copies its part.
- **A bit in the link tag for the kind of request** would save one look-up per write. The test that no bit of a tag is constant refused it, and it is not worth an exception.
- **The first loop that removed masks** used `array::from_fn`, and took 14 instructions per byte without link-time optimization. Only the count gate showed it.
- **A move was offered only to a connection that may read.** The loop reads until the rate limit pauses it, so the busiest connection never moved.
