# Gateways in front of saturated nodes

The gateways' part of [23.300](../bugs/bug-23.300-repair-sustains-an-overload.md). The evidence is the counters of three runs on VMs, summed over all processes.

## What the counters showed

| Run | Observation | Cause |
|---|---|---|
| 30 nodes without a zone | A node's quorum took 0.1 to 0.5 s, but a gateway's write 1 to 4 s. 11,000 writes a second expired, while the nodes failed almost none. | They waited in the socket of an aperture link. A node read one message per link and turn, so its six busy links starved beside 54 light ones. The light ones kept over an eighth of the writes timely, so no window closed. Ping samples were capped at 100 ms, so no node looked slow. |
| | 12% of the writes were repeated, and 11% of the cells were duplicates. | Hedges after 250 ms, and after 30 to 120 ms of silence. A false alarm repeats all open writes, whose number grows with the latency. |
| | One node coordinated 2.4 times the mean. | Fallback nodes were found by linear probing, so the successor of a failed or avoided node got its share too. |
| | Nodes shed 3,000 to 6,000 subscriptions a second. | A node ended a quarter of them per 100 ms, long before its backlog could react, and its peers ended them in turn. |
| 6 nodes, 50 gateways, a storm | Goodput halved. 15,000 to 25,000 of 60,000 writes a second expired, and 90,000 cells a second were duplicates. | An expired write left the window but stayed in the link. The window also took the queue for a slow disk, and raised its target to 2 s. |
| | 4,000 connections a second were admitted throughout. | That was the least rate, 1% of the maximum. |
| 9 nodes after a power loss | 40,000 failed writes a second competed with the catch-up. | A device repeats an `Unavailable` write after 10 ms, and any success resets its backoff. |

## Changes, each with its own effect

The figures are from the tests in virtual time (`saturation.rs`, `lag.rs`), before and after.

| Change | Before | After |
|---|---|---|
| The hedge delay is twice the recent peak latency of first nodes. A third of the writes take 1 s. | 3,064 of 24,000 repeated | Under 480 |
| A suspected node keeps its writes for half of that peak. Nodes pause for 180 ms at a latency of 1 s. | 8,276 | Under 480 |
| A link has at most what its node reads in 500 ms, and other nodes get the excess. One node reads half of its share. | 1,792 | Under 480 |
| If most links are full, writes wait in the fair queue. 6,000 writes are open at 300 a second. | Writes expire in the links | None expires |
| Rendezvous hashing ranks the fallback nodes. A zone is down. | Every other node gets twice the rerouted channels (calculated) | All within 8% |
| A lagging node sheds 5% per tick, not while its backlog shrinks, and only to peers with under 100 ms. | 348 of 400 in 1.5 s | Under 240 |
| A coordinator refuses a write whose quorum needs a link with 500 ms of backlog. The replica gets twice its capacity. | Writes expire | None expires. At four times, 7% still do. |
| Admission falls to 0.1% while small writes take 3 s. | Not measured by itself | |
| While most writes are unavailable, devices pause for a quarter of the outage so far. | Not measured by itself | |

All but the last together, on real processes: six nodes share one CPU behind 16 gateways, and 8,000 devices offer 3,000 sends/s for 40 s. One run each on a busy machine, with the other fixes of 23.300 in the new build.

| Build | Confirmed/s | Confirm p50, s | Repeated writes/s | Duplicate cells/s | p50 is normal again after |
|---|---|---|---|---|---|
| 17fbd778 | 2,200 to 3,000 | 1.8 to 3.7 | 800 to 1,700 | 11,000 to 19,000 | 20 s |
| 83cacb9f | 2,800 to 3,400 | 0.4 to 0.7 | 0 | 11 to 20 | 10 s |
| c42be565, on a later and faster node | 2,800 to 3,200 | 0.3 to 0.8 | Under 40 | 80 to 700 | 5 s |

## Rejected, and wrong guesses

- **A limit on the nodes that a gateway avoids.** All 20 nodes were 94 to 100% busy, and the avoided ones were the slow machines that every quorum waited for. A limit would have loaded those.
- **A backlog at the replicas** was my first explanation of the expired writes, until the nodes' quorum times ruled it out. The coordinator's refusal stays, because the same loop exists there.
- **Avoiding a link while its ping is 250 ms late** (264cdd9a) handled one slow link. With all links late it still sent, and the second run showed that case.
- **No slow-disk allowance in the window while pings are late** (83cacb9f) pinned it at its minimum when the network was merely slow: with 200 ms of jitter, two gateways passed 2,500 writes a second
  to nodes with spare time. Now the allowance is only capped, at 350 ms, and only while most links are full.
- **Limiting a link's open writes** would starve a node with a slow disk. The limit counts unread bytes, which pongs acknowledge too.
- **Two fallback nodes per gateway** would save about a tenth of its packets, but load the nodes unevenly by a quarter (both calculated). Not built.

## The gateway's CPU on 30 machines

It was 360 µs per send, against about 110 on one machine. Each of 90 gateways had 440 sends/s and ran 1.6 rounds per send, so nearly every frame had a packet of its own: 3.3 pushes, most
of them on different node links, and their acks. Fewer and larger gateways batch more. No change of the code addresses it.
