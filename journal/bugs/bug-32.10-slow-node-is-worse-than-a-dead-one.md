# 32.10 A slow node is worse than a dead one

**Found by** a model that tested 0.4.0 at its limits.

**Symptom.** With one of three nodes at a quarter of the speed, the p99 confirm was 5.8 s for as long as that lasted, and nodes failed up to 127 writes a second.

**Causes.** The work on [23.300](bug-23.300-repair-sustains-an-overload.md) had removed the lasting part, before I measured it. It also made the gateway wait twice the slowest recent answer before a hedge. So a single slow node
delayed the hedges of its own writes.

**Fix.** While the node with the slowest answer reports its lag, the delay follows the other nodes.

| Simulator, 500 writes/s, three seeds | p99 in the first 5 s | In the next 20 s |
|---|---|---|
| One node dead | 36 to 38 ms | 36 to 38 ms |
| One at a quarter of the speed, before | 1.12 to 1.27 s | 40 ms |
| Ignore the answers that follow a report of lag | 0.87 to 0.95 s | 38 to 40 ms |
| Always ignore the slowest node | 0.31 to 0.34 s, but a backlogged link then causes 4% of hedges, twice a test's limit | 40 ms |
| **Ignore the slowest node while it reports lag** | 0.56 to 0.61 s | 40 to 42 ms |

Real processes at 300 and 650 sends/s had 289 and 770 ms with the slow node, and 459 and 729 ms with it dead. That was one run each before this fix, on a machine so busy that up to half of it was the generator's lag.

**The first seconds.** A dead node closes its links at once, and a slow one is noticed only by its queue. Gateways [compare their coordinators' answers](../decisions/zone-outage.md#a-node-that-becomes-slow) every 100 ms, but a slow node's
answers are late and few. So it got writes for another 230 ms, and those were all the slow ones. A gateway now also counts the writes that are still open, at every tick. It avoids a node once four consecutive ones are over the same threshold, and another
node has answered a later one in time.

| The p99 of the first 5 s, against 34 to 38 ms with a dead node | Seeds | |
|---|---|---|
| Answers, every 100 ms | 8 | 74 to 404 ms |
| Answers, every 30 or 50 ms, which often has too few of them | 8 | 40 to 534 ms |
| Open writes too, every 100 ms | 12 | 44 to 240 ms |
| **Open writes too, every 10 ms** | 12 | 38 to 44 ms |

**Cost.** A pause of about 70 ms looks the same, and moves that node's writes to others for a second. So the rule applies only while no node is avoided, which excludes a slow node beside a dead one. It repeats no write.
The writes that the node got before it was noticed still wait in its queue, for up to about 0.3 s. It was measured only in the simulator. A node that runs in short bursts is [still worse](bug-90.1-throttled-node-is-worse-than-a-dead-one.md) than a dead one.

**Test.** `node_at_a_quarter_of_the_speed_costs_at_most_twice_the_p99_of_a_dead_one` and `first_seconds_of_a_slow_node_cost_at_most_twice_the_p99_of_a_dead_one` in the relay simulator.
