# Real networks

**Problem.** A device failed where curl worked. One 5 s timeout covered name resolution, every address and both
handshakes, and only a whole message of up to 128 KiB counted as progress. The goal: 8 kbit/s, 5 s of round trip,
dead addresses and name servers, and HTTP proxies.

## Connecting

| Option | Result |
|---|---|
| One longer timeout | A dead first address would cost all of it at every attempt. |
| A Happy Eyeballs library | It returns one connection per name, so a 503 from one address ends the attempt. |
| Race whole handshakes | Not built: each costs 4 kB and a key exchange, so four take 16 s at 8 kbit/s and quadruple a reconnect storm. |
| **Race TCP, then one handshake at a time** | The next starts at a failure, or after 5 s plus three round trips. The slow one continues. |

Each step has 20 s, name resolution 40 s, and the driver doubles them after a timeout. `hyper-util` parses the proxy
variables. `dns-lookup` calls `getaddrinfo`, which the standard library skips for IP addresses; Apple's NAT64 needs it.

## What counts as progress

| Evidence | Why the others are not enough |
|---|---|
| Bytes read, counted below TLS | One TLS record takes 16 s at 8 kbit/s. |
| A WebSocket pong every 2 s while a message is incomplete | A proxy acknowledges an upload at once and forwards it slowly. |
| TCP acknowledgments within a lasting backlog | With a long uplink queue, the peer's TCP stalls on its unacknowledged pongs. |
| Selective acknowledgments, and segments behind a lost one | A retransmission waits in the link's queue, and meanwhile nothing is readable. |

A single acknowledgment is no progress. A proxy that discards a connection acknowledges everything, so a device that
sends every few seconds would never notice.

**Wrong guess.** `SIOCOUTQ` and bytes read seemed enough. They passed every run through the forwarder, but on the
packet link `recv` failed at 24 kbit/s, a download with a reply needed two connections, and an upload with Reno and a 60 s
queue failed. `TCP_INFO` supplied the last row above, and then 36 of 36 runs (BBR and Reno, 8 to 32 kbit/s, queues of 5 to 60 s,
up to 5% loss) finished on one connection. Apple's systems get only cumulative acknowledgments, and that code has not been compiled.

**Second wrong guess.** A busy link can be silent: behind a 10 s queue, TCP's retransmission timeout was 21 s. These runs are
at 24 kbit/s on the packet link, with 600 kB on the wire.

| Change | Result |
|---|---|
| None | 3 of 8 uploads reconnect; 3 of 16 `recv` runs fail. |
| A sender waits for TCP's first retransmission | 14 of 14 uploads on one connection. |
| A receiver tolerates silence within a message | 4 of 26 `recv` runs fail: a lost burst starts at a message boundary. |
| **It tolerates up to 30 s after a continuous transfer** | 28 of 28. A connection that dies then is noticed that much later. |

In an earlier batch of the last row, 8 of 28 failed. All runs of that batch ended about 35 s late, those through the forwarder too,
and the machine's memory was nearly full. A stall of the machine is the likely cause, but that batch did not measure it.

A command's `--timeout` does not count all bytes, because pings and failing retries would keep it from expiring.

## Runs

Real processes in network namespaces, one run each with default options, on a busy machine. The *forwarder* is a TCP proxy that
buffers without limit. The *packet link* is a TUN device with a rate, a delay and a 10 s drop-tail queue.

| Scenario | 0.1.0 | Now |
|---|---|---|
| AAAA record black-holed | timeout | 0.3 s |
| First of two A records is dead | timeout | 0.3 s at most |
| First name server is dead | timeout | 5.0 s |
| Gateway's name has only an AAAA record | refused | connects; so do such node names |
| HAProxy routes by SNI | handshake fails | connects |
| tinyproxy with a password, `NO_PROXY`, loopback | variables ignored | as configured; errors name the proxy |
| Five idle devices for 130 s behind a 30 s idle timeout | 2 reconnections | 0 |
| A gateway's machine vanishes | subscriptions held at 60 s | freed between 20 and 40 s |
| Connection discarded silently: sending every 3 s; idle | 22 s; 50 s | 22 s; 46 s |
| The same, after the process was stopped for 70 s | 22 s | 1 s |

| Link | Command | 0.1.0 | Forwarder | Packet link |
|---|---|---|---|---|
| 1.7 s, 3 s, 5 s of round trip | `send` 10 B | 1 of 6 runs | 7, 12, 18 s | 9, 15, 23 s |
| 8 kbit/s, 5 s | `send`, `recv` 10 B | fail | 25, 28 s | 30, 34 s |
| 8 kbit/s, 5 s | `send`, `recv` 300 kB | fail | 345, 356 s | 379, 399 s |
| 24 kbit/s | `send`, `recv` 300 kB | fail | 112, 112 s | 117, 117 s |
| 24 kbit/s | `run` sends 300 blobs of 1 kB | 21 and 27 connections; one unfinished at 420 s | 211 s | 221 s |
| 24 kbit/s | `run` replies during a 300 kB download | 13 connections on the packet link, unfinished at 420 s | 110 s | 135 s |
| 48 kbit/s | `recv` 300 kB | fails | 56 s | 59 s |
| 1 Mbit/s, 15% loss | `send`, `recv` 300 kB | 5, 5 s | | 5, 6 s |

Each of the new runs used one connection. A 300 kB blob took 326 to 331 kB through the forwarder.

The table was measured with the device protocol of 0.1.0. With the epoch protocol, the transfers without loss take up to 1.2 times as long,
and a `send` of 10 B takes two more round trips. Two things were slow:

- The upload window takes every response later than 1 s for overload. At 1 Mbit/s and 5 s of round trip, 3 MB took 294 s through the
  forwarder and 417 s on the packet link, against 51 and 119 s down.
- The least credit, 256 cells, lasts 270 s at 8 kbit/s. A reply during a 300 kB download was confirmed only at its end.
