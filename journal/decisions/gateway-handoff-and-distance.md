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

`sorrel-sim audit-timing` refuses a cluster that is not on loopback, so it ran without distances, with apertures that give the same routing. Nine nodes and one gateway carried 500 sends/s of
2,000 devices, on three seeds. The preference stays.

| Coordinators of the gateway | Mailboxes paired at node 0, % | Addresses paired at the gateway, % |
|---|---|---|
| One: the default with three gateways, without the preference | 45, 47, 43 | 52, 53, 46 |
| Three of nine: the same with the preference | 46, 42, 39 | 51, 54, 44 |
| All nine: a single gateway without it | 46, 46, 39 | 50, 52, 44 |

With one coordinator, a distance delays all copies of a blob alike. With nine, distances would spread their arrival and could lower the last row; that is not measured.

With nine nodes and 150 ms between zones, 988 of about 1,000 devices were connected in each of three runs. The median confirm was 158 ms, one round trip, and p99 was 173 to 203 ms.

## Repeated with `benchmarks/operations`

Seeds 1 to 3 on a build shortly after c42be565, without LTO, on a busy machine with a raised scheduling weight. No run had a violation.

| Scenario | p99 confirm, ms | Other |
|---|---|---|
| `silent-zone` | 1,294, 1,303, 1,303 | The slowest delivery to an idle device in the foreground took 20.7 to 20.8 s. |
| `gateway-restart` | 25, 26, 28 | |
| `regions`, at 150 ms | 215, 250, 243 | The median is 160 ms, and no connection was rejected. |
