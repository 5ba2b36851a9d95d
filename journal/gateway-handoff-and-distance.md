# A gateway's restart, and nodes in other regions

## Handoff

A gateway that stopped closed all its connections at once. The other gateways admit 250 connections a second per thread until they see a queue, so
devices waited there: p99 confirm was 1 s during a rolling restart.

| Option | Verdict |
|---|---|
| Close one by one, at 200 a second or within 10 s, and serve the rest meanwhile | **Chosen.** A device pays one handshake. |
| Tell the device to connect elsewhere first | Saves that handshake, but needs a new frame and two connections per device. |
| Raise the idle admission rate | A storm would start at that rate, which is what it limits. |

With three gateways and 700 sends/s, p99 confirm was 20, 21 and 22 ms in three rolling restarts on a quiet machine.

A relay with one gateway loses by it: its first devices wait for up to 10 s. `timeouts.handoff = "0s"` restores the old behavior.

## Distance

From 70 ms between regions an idle relay rejected half its devices, because admission control took any answer above 200 ms for overload. The failure detector
had the same mistake: its 30 ms, even raised fourfold, is below a round trip of 150 ms.

The first idea was to count the latency above the fastest answer, as the write window does. That fails with uneven distances: a subscription at a near
replica takes one round trip, and one that a far node redirects takes three. So each link measures its least ping round trip, and each threshold
adds what the network can explain. A queue does not raise a minimum, so overload is still seen.

The same measure selects near coordinators, without a zone in any configuration. The margin of 10 ms leaves the zones of one region equal, where a preference gains under a
millisecond. The near nodes must be at least the aperture's width, so no coordinator sees a larger share of a gateway's writes than in a large cluster.
That is an argument: `sorrel-sim audit-timing` was not run across regions.

With nine nodes and 150 ms between zones, 988 of about 1,000 devices were connected in each of three runs. The median confirm was 158 ms, one round trip, and p99 was 173 to 203 ms.
