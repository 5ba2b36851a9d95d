# Gateway threads, batching and memory per connection

## Problem

Gateway CPU counts in sends per core, and an idle connection may use 16 KiB, also after a backlog drain.
Prior measurements, not repeated here: a round trip in which both threads sleep costs about 30 µs on each
side, against 7 µs for a write to a busy peer; an idle TLS WebSocket connection takes 14.5 KiB, and 91 KiB
after one 64 KiB message. So wake-ups and the WebSocket library's read buffer were the suspects.

All figures below come from `cargo bench -p sorrel --bench gateway` on a shared 32-vCPU AMD EPYC virtual
machine, with real nodes on the first store. A send is three writes, responses, pushes and acks.

## Threads

| Option | Assessment (on paper; only the last was built) |
|---|---|
| Work-stealing runtime, shared links and request table | Every frame crosses threads twice, through locks and wake-ups. |
| One router task with a channel per connection | The same wake-ups, plus a channel's memory per connection. |
| **Independent workers, each with a single-threaded runtime, its own links and router** | No wake-up between threads. Links multiply by the thread count, and batches shrink by it. |

The default is at most four workers for that reason. A connection has no timer and no channel: the router
holds its output queue and waker, and one 10 ms tick per worker runs all timeouts.

## Batch interval

Before a worker parks, it sleeps until `timeouts.batch` has passed since it last woke, as a network card
coalesces interrupts. 4,000 connections, 2,000 sends/s, three alternating runs, load average 9 to 17:

| Build | `batch` | CPU µs per send | Median write latency, ms |
|---|---|---|---|
| Without response coalescing | 0 | 261, 261, 266 | 3.4 to 3.9 |
| Without response coalescing | 1 ms | 209, 209, 212 | 5.1 to 6.2 |
| With | 1 ms | 205, 218, 194 | 5.4 to 6.0 |
| With | **2 ms** | 181, 189, 152 | 5.8 to 7.6 |
| With | 4 ms | 157, 169, 173 | 9.2 to 10.1 |

2 ms saves a third against no batching. 4 ms gains little more and costs 3 ms.

## Response coalescing

The copies of a blob are confirmed by different coordinators, at different times. Holding a response until
its siblings from the same message are answered (at most one tick) does not delay `sent`. I expected it to
save two of about eight socket operations per send. It saved half of one: 5.12 against 4.60 writes per send
(`syscw` in `/proc/PID/io`, one run each, on an overloaded machine), because the batch interval already
merges most. The CPU gain is within the noise in the table. It stays because it also lets the device commit
once per blob, which was not measured.

## A wrong guess: scanning is free

The first tick scanned all open writes three times every 10 ms. When the nodes fell behind at 4,000
sends/s, `perf` showed 17% of the gateway's CPU in those scans and in retries that the budget then refused:
overload made the gateway slower. Now the scan for silent nodes runs only while one has open writes, the
scan for timeouts runs every 100 ms, and both stop retrying when the budget is empty. The scans no longer
appear among the top 24 symbols at 2,000 sends/s; the overloaded case was not profiled again.

## Distance from the floor

A send needs about four reads and four writes on device sockets. A bare C epoll loop without TLS, with
4,000 loopback sockets, 8,000 messages per second of 900 bytes and the same 2 ms sleep, took 19 to 23 µs per
read and write pair, so about 85 µs per send. That is twice what the prior figures for one hot socket
suggest. The gateway's 152 to 189 µs is about twice this floor. Its profile is flat: 63% kernel, of which
the largest entry (14% of all) is `_raw_spin_unlock_irqrestore`, presumably waking the loopback peer, and no
user-space function above 3%.

So the remaining lever is the number of socket operations. Three of the eight are acks, which a device
could delay and combine with its next message. io_uring would save only the system call entry, and was not
tried.

## Fewer socket operations

Measured with the reference mix at 4,000 to 5,000 sends/s and four worker threads in all, on the same VM at a load
average of 50 to 100. CPU there varies by 5% between runs, so the system call counts are the better evidence.

| Change | Effect by itself, one run each |
|---|---|
| Devices delay acks of live cells by 500 ms | Reads per send 4.0 → 3.2, writes 3.2 → 3.0, CPU 150 → 140 µs |
| A response waits up to 50 ms for its siblings, not until the next 10 ms tick | Writes per send 3.4 → 3.1 |
| One WebSocket state per thread is reused, and pushes are not copied when decoded | The allocator's share of the profile 8.6 → 6.4% |

Three alternating runs of the builds before and after gave 151 to 154 and 142 to 148 µs. That understates the gain,
because the generator's schedule changed in between and the later runs upload about 13% more bytes.

I expected more from the acks. An ack is a short read, the cheapest socket operation; a write on loopback also runs the
receiver's TCP stack. A delay of 1 s was no better than 300 ms within the noise, and keeps more cells in the nodes' memory
tier. Acks do not ride with the device's next write: that would put a request for the sender's own mailbox next to those
for its group in a node's input.

The profile is now 51% kernel, 7% AES-GCM, 7% Tokio, 6% each allocator, router and rustls, and 2% handshakes. Not built:

| Option | Estimated from the profile | Why not |
|---|---|---|
| Own TLS record layer and WebSocket framing over one buffer per thread | 20% | Security-critical code that libraries now provide. |
| TLS resumption | under 2% | A ticket links a device's connections across addresses. |
| Two worker threads by default instead of four | 4% | It halves the capacity for drains and storms. `worker_threads` sets it. |

## Memory

| Option | KiB per idle connection |
|---|---|
| Keep the WebSocket library's stream (prior measurement) | 14.5; 91 after a 64 KiB message |
| Own WebSocket framing | Not built: a parser to maintain, and no smaller than the next option |
| **Keep only the TLS session while idle** | 8.9; 11.2 after uploading and draining 128 cells |

The library does not say whether it has buffered input. A wrapper counts the bytes that it reads and
subtracts the shortest encoding of each message that it returns. At zero, with nothing to write, its state is
dropped, and it is rebuilt for the next message. The allocations for that are about 3% of the profile. The
handshake and the close are boxed, so the long-lived task does not contain their state. A peer that fragments
messages keeps the count above zero and so keeps its buffer, which is bounded by the message limit.

## Cost on 0.1.0

A send to three mailboxes took 239 µs at 1,000 sends/s and 154 µs at 4,000, in one run of `cargo bench -p sorrel --bench gateway`
(one thread, 8,000 connections) on a shared 32-vCPU AMD EPYC machine.
