# The test of short writes under overload depends on the machine's speed

**Found by** models that ran the tests under load.

**Symptom.** The median count of greedy writes that precede a short one exceeded its bound. In 57 repeats that did not recur, but most runs had 3 to 6 of their 21 counts above the bound.
Three runs, at a load average near 200, got `Unavailable` or `Overloaded` for a short write.

**Cause.** The fair queue acts only while the write window is full, and the window follows measured latency, with a target of 60 ms. So the order of service depends on timing. That this explains the median is argued from the source.
A write also fails if the nodes get no CPU time for 2 s.

**Fix.** The order is checked on the gateway's router in virtual time, with the same workload and bound, for every short write, at four speeds of the node. The test on real processes checks that each
short write is confirmed, and repeats a failed one as a device does.

**Cost.** No test checks the order of service through real nodes.

**Test.** `confirms_short_writes_ahead_of_greedy_connections` in `sorrel-gateway`.
