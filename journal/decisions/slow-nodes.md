# Slow nodes and false alarms

## A node that falls behind

**Problem.** On 30 VMs that differ twofold in speed, p99 delivery reached 2.7 s while p99 confirm was 261 ms. By reading: a majority hides a replica with a
backlog on its peer links, but it keeps its subscriptions, and their pushes wait in that backlog. A gateway cannot see it, because its pings overtake it.

| Signal | Verdict |
|---|---|
| The thread's load | Misses stolen time and a slow network, and says nothing about the other replicas. |
| Timestamps in heartbeats | No new message, but one sample per 300 ms, and it trusts two clocks. |
| **A probe per 100 ms on each busy link, in the queue of the writes** | Chosen. The median over the links is the node's own backlog, and the answer carries the peer's. |

A lagging node asks gateways to avoid it, redirects new subscriptions, and ends old ones in proportion to its backlog. They return as after a restart.

`benchmarks/dilated-fleet --dilation 32 --slow-node 3`, one run each at a load average of about 100 on 22 cores, which causes much of both tails:

| | Confirmed/s | Confirm p50, p99, ms | Delivery p99, ms |
|---|---|---|---|
| Before | 36,900 | 96, 212 | 270 |
| With lag handling | 39,500 | 27, 153 | 163 |

On 30 VMs it stayed quiet: in two flat runs, with a p99 delivery of 110 and 84 ms, a node lagged for at most 100 ms. **So its gain on real machines is not measured.** It
stays because nothing else bounds the delay of such pushes. It does not react to a node that is slower without a standing backlog.

**What failed.** The first version compared a node's current backlog with its peers' reports, which are as old as that backlog. When all nodes fell behind together, each
took itself for the slowest and ended its subscriptions. It now compares the backlog that it had when it sent the probe.

## False alarms

Gateways [no longer do this](#the-adaptive-detectors-were-wrong). Tunnels still do.

**Problem.** With no fault, the median gateway on those VMs suspected a node 87 times in 22 s and marked one as slow 151 times. Node threads pause for 10 to 50 ms, at a
round trip of 4 ms. Each alarm repeats writes, and opens channels on other nodes.

**Slowness.** One sample of 30 ms moved the smoothed round trip past the limit. Pings that a silence had caused counted too, so the samples were biased toward pauses. In a
model of 30 links, where 10 or 25% of the samples meet a pause:

| Statistic and limit | False alarms in 22 s | A node three times slower is found |
|---|---|---|
| Moving average; 1.5 times the median plus 2 ms | 33; 44 | 100%; 94% |
| The same, and outside Tukey's outer fence | 12; 3.2 | 85%; 25% |
| Mean of the fastest 6 of 8, without the fence | 0.8; 11 | 100%; 100% |
| **Mean of the fastest 9 of 12, with the fence** | 0.1; 2.3 | 100%; 99% |

The price is that a change takes 1.6 to 3.6 s to show, and a node that is just below the limit shows later still.

**Silence.** A false alarm doubled the timeouts of its own link for 5 s, so each of 30 links could raise one every few seconds. Now the slowest recent answer on any link, up to 250 ms, raises
the timeouts of all, up to fourfold, and is forgotten over 30 s. On such machines a paused node is then noticed after up to 140 ms instead of 50. That delays about 5% of
the sends for that long, or 0.14% of a window of 5 s (calculated).

Tunnels between pods use the same rule. They checked for silence every 100 ms, and now have their own deadline: 45 ms instead of 150 to 250 on a quiet network.

## The adaptive detectors were wrong

The alarms were not false. A VM whose host steals 20 to 35% of its time is slow for seconds at once, and the quick detector keeps moving
coordination off it. With the adaptive one (7d47177), the p99 confirm of `fleet.toml` was 117 to 356 ms, against 101 to 113 for 0.1.0 on the same VMs.
One binary with switches, seed 4, 32 s at 40,000 sends/s, one run each:

| Detectors | Lag handling | Pool returns after | Slow marks per gateway in 22 s | Confirm p50, p99; delivery p99, ms |
|---|---|---|---|---|
| Quick | Off | 1 s | 89 | 36, 119; 91 |
| Quick | On | 40 ms | 129 | 42, 128; 94 |
| Adaptive | On | 40 ms | 7 | 50, 408; 291 |
| Quick | Off | 40 ms | 123 | 39, 147; 95 |

So gateways have the quick detectors again. The wrong guess was that a count of alarms is a cost by itself: the model above had pauses, but no load that
the detector moves. The two halves of 7d47177, slowness and silence, were not measured apart. Lag handling shows neither a gain nor a loss here.
