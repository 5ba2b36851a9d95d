# 90.1 A node with a CPU quota is worse than a dead one

Open.

**Found by** a model that measured overloads on real processes, before the last fix of [32.10](bug-32.10-slow-node-is-worse-than-a-dead-one.md).

**Symptom.** Three nodes take 4,300 sends/s, and one's main thread gets a quarter of a CPU. From 5 to 25 s afterwards the p99 of a confirmation was 168 to 237 ms in three runs, against 19 to 27 ms with that node killed. At 1,300 sends/s it was at most 31 ms.
With that fix it is [56 to 77 ms](../measurements/overloads-and-a-slow-node.md#a-slow-node), and the first 5 s are no worse than after a kill.

**Cause.** It was not traced on real processes. In the simulator, a node that pauses for 75 of every 100 ms gives 88 ms against 36, also with that fix. The likely cause there is that a gateway avoids such a node for only a second, and then sends it writes until four are late again.

**Not built.** The period could double while a node keeps being found. That would also keep a recovered node unused for longer, and nothing shows yet that it is the cause on real processes.

**Test.** `throttled_node_costs_at_most_twice_the_p99_of_a_dead_one` in the relay simulator is the expected failure.
