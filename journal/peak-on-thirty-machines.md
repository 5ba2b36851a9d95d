# The peak on 30 machines

## The question

Do 30 nodes in three zones confirm 40,000 sends/s for 15 minutes at a p99 of 50 ms, through a kill, a pause and the loss of a zone with its gateways?

One machine cannot answer it. That rate needs about 90 cores with the generators, and 30 local nodes share one disk, whose flush is in flight all the time
and sets their tail. Loopback also has no round trip, and makes packets cheap.

The smallest cluster that stays under 60% busy, from the [last runs](fleet.md): nodes took 650 µs per send, or 26 cores, on a thread that was 60 to 70% busy,
and a third of them are lost with the zone, so 30 machines of 3 cores. Gateways and generators take about 1,600 µs, or 64 cores, so 16 machines of 8.
