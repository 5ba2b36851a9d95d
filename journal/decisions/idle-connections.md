# Device connections: pings, packets and restarts

The builds of a comparison ran at the same time, on a machine of 32 vCPUs at a load average of 90 to 120. One run each, of the reference
mix with every sender online. CPU is the gateway's, in µs per confirmed send.

## Pings

3.7 million connections that ping every 25 s make 148,000 pings a second, against a peak of 40,000 sends.

| Option | Assessment |
|---|---|
| A fixed 240 s | Behind a NAT or proxy with a shorter timeout, a device would miss live delivery for most of each interval. |
| Start at 240 s and fall | The same, for minutes after each start of the app. |
| Start again at 25 s after traffic | A burst every few minutes would cancel most of the gain. |
| TCP keepalive | It does not cross a proxy. |
| **Rise through 25, 55, 115 and 240 s, and fall after a loss** | Behind a timeout of 30 s it costs up to nine connections a day (modeled). |

The gateway announces its limit in the upgrade response. A configuration of 0.1.0 has `idle = "90s"`, and so keeps 25 s. A request still
times out after 20 s. **The price:** an idle device notices a silently dropped connection after up to 260 s instead of 45, and a
gateway frees it after 300 s instead of 90.

At the production rate per device (12,000 devices, 8,400 connected, 60 sends/s), for 250 s after 260 s of warm-up:

| Per send | Packets from devices | System calls | CPU |
|---|---|---|---|
| `idle = "90s"` | 8.9 | 40 | 1,418 |
| `idle = "5m"` | 4.5 | 29 | 1,200 |

A ping cost 49 µs. The rest is mostly ticks, which a real gateway spreads over 22 times as many sends. Two changes were not measured:
a worker takes 131,072 connections instead of 32,768, so that a gateway of that fleet pays for one thread's ticks instead of four, and
a worker without requests pings the nodes every 10 s instead of every second. The same delay for every unused link failed a test:
when all nodes fell silent, the unused ones still looked responsive, and subscriptions were ended in vain.

## Packets and system calls

At 1,350 sends/s and 4,200 connections, a send takes 2.4 packets from devices and 4.2 to them: 2.8 pushes, one write with all its
responses, and statuses and pongs. The profile was 52% kernel, 9% AES-GCM, 8% allocator, 7% Tokio, 6% router, 5% rustls and 1% WebSocket.
On loopback, 23% is the receiving side of the gateway's writes.

| Change | Nodes | Reads, writes | CPU |
|---|---|---|---|
| Before | 3 | 4.4, 4.9 | 201 |
| Read 64 KiB ahead instead of 4, and `send` instead of `writev` | 3 | 2.8, 4.6 | 195 |
| and acks wait up to 100 ms for another frame on their link | 3 | 2.9, 4.8 | 192 |
| Without that wait | 30 | 6.0, 6.9 | 328 |
| With it | 30 | 5.2, 5.5 | 297 |

**Wrong guess:** that responses, or reads that end in `EAGAIN`, were spare system calls. Responses already shared a write, and Tokio takes a
short read for a drained socket. What remains is one operation per message, on a socket that is not in the CPU's cache.

| Not built | Why not |
|---|---|
| `timeouts.batch = "3ms"` | 189 against 203 µs, and 5% less on the nodes, for 1.2 ms more at the median. The p99 was 99 against 73 ms, and is already above its limit. |
| Larger pages | mimalloc already uses transparent huge pages. Without them the gateway took 6% more. |
| Holding pushes for each other | A burst's blobs are 200 ms apart. |
| Delayed TCP acknowledgments on devices | No packet follows in time to carry one. It would only move their cost out of the measured process. |
| An own TLS record layer | At most 15%, for security-critical code. |

## Key exchanges

A run of minutes has nearly one X25519 operation per send, because every channel is new. That is a cost of starting. Computed: a channel
lasts an hour, and 3.7 million devices have about 15 million, so they open at most 0.11 per send at the peak, or 4 µs. A node's cache holds
458,000 to 917,000, and needs up to 620,000. A device that reconnects to another gateway reaches other coordinators, which adds up to 0.65
per send if connections last only 10 minutes.

So nothing was changed. One channel for several mailboxes, or tickets from one exchange, would show a node which mailboxes belong together. Returning to
the same gateway would save the reconnections' share, and was not built.

## A restarted gateway

It had 127 connections after 220 s, beside one with 1,999. The harm is on the others: after a rolling restart the first has about twice its share.

| Option | Assessment |
|---|---|
| A maximum age of an hour | About 1,000 handshakes and subscriptions a second for ever, and an hour to balance. |
| Send devices to the empty gateway | Behind a balancer they cannot choose. |
| **Gateways above 110% of the mean close connections** | Only for 10 minutes after a start, so that uneven regions do not churn. |

Gateways send their counts with the node list query. The mean is then up to 6 s per node old, so a gateway compares its lowest count of that time,
or a reconnect storm would look like an excess. One restart among 30 gateways moves nothing, since the others are 3% above the mean.

With two gateways and 2,126 connected devices at 50 sends/s, the restarted one had 124 connections after 20 s, 572 after 60 s and 903 after
180 s. The run had no violation.
