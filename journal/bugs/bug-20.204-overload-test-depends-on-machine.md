# The test of short writes under overload depends on the machine's speed

**Found by** models that ran the tests under load.

**Symptom.** The median count of greedy writes that precede a short one exceeded its bound. In 57 repeats that did not recur, but most runs had 3 to 6 of their 21 counts above the bound.
Three runs, at a load average near 200, got `Unavailable` or `Overloaded` for a short write.

**Cause.** The fair queue acts only while the write window is full, and the window follows measured latency, with a target of 60 ms. So the order of service depends on timing. That this explains the median is argued from the source.
A write also fails if the nodes get no CPU time for 2 s.

**Fix.** The order is checked on the gateway's router in virtual time, with the same workload and bound, for every short write, at four speeds of the node. The test on real processes checks that each
short write is confirmed, and repeats a failed one as a device does.

A second test on real processes removes the timing. It pauses the node, which first shrinks the window and then holds 1,440 greedy writes in the gateway, until some are shed. A short write that arrives then
must be confirmed, before half of them. It usually follows about 60. An attempt is repeated only if the queue did not form, or if the write failed after the shortest timeout, 2 s.

**Cost.** That test has one node, since the scheduler decides the order between several.

**Test.** `confirms_short_writes_ahead_of_greedy_connections` in `sorrel-gateway`, and `confirms_a_short_write_ahead_of_queued_greedy_writes_and_never_sheds_it` in `sorrel`. The latter fails with a queue
in arrival order (1,346 writes precede), without the memory that is reserved for short writes, and without the window.
