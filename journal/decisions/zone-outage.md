# A zone's outage, and a send's slowest machine

**Problem.** On 30 machines at 40,000 sends/s, a zone and its gateways were silent for five minutes. The rate held, but the p99 confirm was 2.5 s
for the first 30 s and 730 to 960 ms afterwards, and the catch-up took 140 s. The evidence below is that run's metrics, every 5 s from each process.

The local runs have three nodes, three gateways and 5,000 devices in the foreground. One node and its gateway get `SIGSTOP` for 100 to 120 s. Each is one run at a load
average of 50 to 130, so only counts and timer waits compare.

## The first 20 s

A third of the devices are on silent gateways. One that sends waits for its ping, and then for a second connection. An idle one notices after up to 20 s.

| Ping after; dial after | Local p99 confirm in the first four windows of 5 s, ms |
|---|---|
| 0.6; 0.6 s, at 900 sends/s | 1,507, 1,311, 1,278, 893 |
| **0.2; 0.5 s**, at 1,600 sends/s | 819, 803, 655, 125 |

The sum must exceed the 0.5 s between the heartbeats of a gateway that receives a long message. A write that takes over 0.2 s now costs a ping.
Shorter delays for short messages would save another 0.2 s, and were not built.

**Left.** A device whose second choice is silent too waits a further 0.25 s, or 0.5 s if the kernel still accepts. On the 30 machines that is two in five. The delivery p99 of these windows is
the foreground's ping interval, and halving that costs a core per 420,000 connections.
Admission slowed down only in the first 5 s, when late answers lowered its rate and it rejected 370 connections a second. That was not changed.

**Shedding.** The gateways were under ten minutes old, so those that had gained devices closed 735 connections a second to [balance](idle-connections.md#a-restarted-gateway) them, and the devices dialed silent gateways.
In those minutes, load machines with such a gateway had a p99 of about 540 ms, and the others 360. A gateway now sheds nothing while a fifth of its nodes is unreachable.

## The rest of the outage

Every write needs both remaining replicas, and each node is in a tenth of the shards. The worst windows are those in which a host stole 50 to 60% of one node's time:

| That node | Steal | Coordinated writes/s | Subscriptions | In rounds | Rounds/s |
|---|---|---|---|---|---|
| In a quiet window | 12% | 6,260 | 2,457 | 77% | 468 |
| In a bad one | 51% | 1 | 76 | 98% | 61 |

Avoidance and lag handling had already taken everything from it that can move, so **only a cheaper replica write helps**. The bare probe without a zone had a p99 of 180 to 260 ms in those minutes.
On quieter hosts the same code had 130 to 155 ms with the zone down, against 119 without a fault.

Deferring a lagging node's removals was rejected on paper. Such a steal lasts a minute, so the cells would reach the disk and the summaries would differ.

## The catch-up

A returning node lacks 4.1 million cells. Fetching them is cheap, about 2.5 µs each on its thread. But the cluster then listed 2 to 6 million index entries a second for over 80 s.

| Cause | Change | Its own effect |
|---|---|---|
| The lists of missed changes held 4.2 million entries, and needed about 4.6. With 8 million devices they would have needed 10.5. | Twice the limit, and a mailbox without listed cells counts half. That is 7.3 of 8.4 million, in up to 250 MB. | The unit test lists all of it. Not yet run on 30 machines. |
| A list starts half a second after the silence. Each mailbox that changed in that time was listed whole. | Each node keeps the cell IDs of the last second, and adds them once an absence has lasted 3 s. | Locally, with 650,000 stored cells, the returning node lists 109,000 entries instead of 672,000. |
| The node fetched up to 136,000 cells a second, with up to six ticks in ten saturated, so it voted as late as a stolen one. | A busy node fetches about as many cells as live writes append. | In virtual time, 80,000 cells take 1 to 3 s beside 48,000 appends a second. At the peak that should be about 90 s (calculated). |
| After 60 s its peers stopped waiting and compared their indexes with it. | They wait as long as it was absent, up to 10 minutes. | A catch-up of 80 s lists no entry. |

I first took the overflow for the only cause. A local run far below the limit still listed as many entries as the node stored.

The lists' two tree searches take 10% of a survivor's user time during the outage. A hash index could save the one by mailbox, and was not built.
Tombstones do not expire while a replica is absent: 13 million per node after four minutes, on disk.

## A node that becomes slow

Its queue grew for half a second until it reported its lag. Gateways now compare the answers of their coordinators every 100 ms, and avoid one whose fastest answer took twice the
usual mean plus 30 ms. That repeats no write. In the simulator's test, the p99 of the first 5 s fell from 560 to 610 ms to 72 and 184.

## Short pauses

In the relay simulator, 18 nodes serve nine gateways, and a send is four writes. Nodes pause for 20 to 100 ms. Without pauses the p99 is 29 ms. Each cell has the p99 in ms and the share of repeated writes, from one seed.

| | Two in nine nodes lose 15 and 40% | All lose 1 to 45% | The same, changing every 5 s |
|---|---|---|---|
| **Unchanged** | 52; 0.3% | 80; 1.3% | 103; 1.6% |
| A slow mark lasts four times as long | 49; 0.2% | 79; 1.1% | |
| The same, with one fallback node per coordinator | 46; 0.3% | 71; 1.2% | |
| False alarms and the peak latency do not delay a hedge | 51; 0.4% | 73; 1.6% | 90; 3.4% |
| The same, after 25 ms of silence instead of 50 | 43; 0.4% | 66; 2.2% | 85; 4.3% |

The gains are 10 to 20%, because no hedge helps while two replicas of a shard are paused. The last two rows remove the guards that [ended an overload](gateway-saturation.md), and on the 30 machines our own packets
already double the network's delay. There the median load machine had a p99 of 130 ms beside the probe's 111, with 0.15% of the writes repeated. So the thresholds stay.
The experiment is the commit "Try earlier hedges against short pauses of nodes".
