# The last run at full size

## The questions

1. Does the release, with the fixes that followed [the last such run](where-the-time-goes.md#the-outage), still confirm 40,000 sends/s on 30 nodes through a zone's loss, and drain without a violation?
   The gateways' stamps and the device's markers have never run on more than one machine, and a false loss notice would stall whole groups.
2. That run's nodes failed 540 writes a second in the first 30 s of the outage, and its gateways rejected 750 connections a second. Has the fix of [71.1](../bugs/bug-71.1-failover-repeats-queued-handshakes.md) ended either?

One machine cannot answer them: the load needs about 100 cores. The cluster is that of the earlier run, 30 nodes of 6 cores and 42 load machines of 8, because 30 load machines were the limit before it.
