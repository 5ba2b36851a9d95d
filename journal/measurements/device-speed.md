# The speed of a device

`cargo bench -p sorrel --bench device` times send, drain, release, repair and join. Every figure here is from a VM of 32
vCPUs that other jobs kept at a load average of 30 to 150, so CPU time is the better comparison. The builds that are compared
are optimized, without LTO.

## Floors

On paper. An fsync took 1.1 ms here, and 16 MiB with an fsync 18 to 40 ms. The other unit costs are prior measurements: 9 µs
per signature, and 1.7 µs per cell for three AES passes, three hashes and the socket. The three replicas share one disk with
the device.

| Case, through the API | Floor | What sets it | First run | Final |
|---|---|---|---|---|
| Send one tiny blob, pair | 3.3 ms | Three fsyncs in sequence: outbox, relay, confirmation | 6 ms | 5 ms |
| Drain or repair it | 7 ms | The handshake, and six fsyncs with the acknowledgment | 76 to 78 ms | 23 to 35 ms |
| Join | 20 ms | Two connections, a new database, and three exchanges | 118 ms | 79 ms |
| Send 10,000 tiny, pair | 0.12 s | Signatures | 0.52 s | 0.52 s |
| The same to 49 | 1.6 to 3.6 s | 1.5 GB of relay logs | 15.2 s | 10.4 s |
| Drain them | 0.05 s | Cells, and one write of each record | 1.04 s | 0.31 s |
| Release 480,000 copies of them | 0.5 s | About 1 µs per copy at the relay | 2.3 s | 1.5 s |
| Send 16 MiB, pair | 0.12 s | One write, hashing, cells, three relay writes | 0.99 s | 0.48 s |
| The same to 49 | 2.7 to 6 s | 2.5 GB of relay logs | 13.6 s | 11.6 s |
| Drain or repair 16 MiB | 0.07 s | Cells and one write | 0.87 to 0.95 s | 0.50 to 0.63 s |

The last two columns are not alternating runs. The first is one run without LTO, and the final one had three times its load.
The worst gaps were the drain of small blobs, at 20 times its floor and growing faster than the backlog, and the start of a process.

## Changes

Alternating runs in a pair, as the median CPU time of the device in ms. Rows of one build affect different cases.

| Change | Case | Before | After |
|---|---|---|---|
| No CPU jitter entropy in AWS-LC | Drain of one blob | 61 | 10 |
| Verify orphans once per run (commit 9f745fb, replaced by the spool) | Drain of 40,000 × 64 B | 3,074 | 1,646 |
| Spool small records instead | The same | 1,646 | 1,171 |
| Spool the fragments of small messages, two runs | Drain of 12,000 × 3,000 B | 2,963, 3,084 | 1,346, 1,498 |
| | Drain of 3,000 × 15 KB | 4,020, 6,898 | 1,266, 1,314 |
| One entry per message and commit, not per fragment | Drain of 16 MiB | 615 | 394 |
| Checkpoint at 32 MiB, not 4 MiB | The same | 475 | 349 |
| Take all queued calls before running one, with a faster codec in the same build | Send of 10,000 × 64 B | 598 | 327 |
| A report only at the ends of a batch, one run each | Send of 4,000 × 64 B to 49 | 4,309 | 3,121 |
| 1,024 cells in flight per mailbox, not 512 (960 was chosen); elapsed time | Send of 16 MiB | 664 | 507 |
| Store the progress of an upload every 1,024 cells | The same | 287 | 256 |
| Store large blobs as they complete; peak MiB | Drain of 3 × 16 MiB | 127 | 109 |

The relay pushes a backlog in random order. As orphans, its records went to random keys, so each commit of 2,048 cells rewrote
most of SQLite's index. While the disk was contended, the old drain of 3,000 × 15 KB took 19 and 63 s, and the new one under 2 s.

A later protocol change made the only holder of a history upload it to a new member as ordinary copies. The join of 10,000 × 64 B
went from 214 ms of CPU time to 1,313: its cells cannot be decrypted before the roster applies, and were then stored as orphans. Sending
their records to the spool gave 574 (not alternating). They are still stored once as undecryptable cells, and the adder uploads 1 KiB per blob.

## Not done

| Idea | Finding |
|---|---|
| A timer of 1 s in a drain of 32 MiB | A wrong guess: 812 of its 1,159 ms were CPU time. |
| Waits at the start or the exit of a command | None: the 50 ms were the jitter entropy. |
| 16 KiB pages | 15% less CPU time to send 16 MiB, and 5 to 25% less to receive it. Small commits would write four times as much. |
| 2,048 cells in flight per connection | 458 ms against 507 for 16 MiB, for twice the gateway memory per uploader. |
| Keep fragments in memory until the blob is complete | It would save one of the two writes of a large blob, which with the kernel's page cache are most of the remaining gap. A slow link must store them anyway, so it helps only above about 20 MB/s. |
| Keep loaded records across commits | Loading is about 30% of the CPU time of many tiny sends to 49, but that case waits for the relay half of the time. |
| Run `update_liveness` once per commit | The load generator's profile is flat: no symbol has 4%, and this function's callees have about 1%. |
| The 0.3 s of some repairs | The device asks a holder that is offline first. Asking all at once would multiply the download. |
