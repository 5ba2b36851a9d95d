# Waking devices that have no connection

## The problem

A phone in the background has no connection. It got nothing until its app was opened, and could not serve a repair, so one round of
a repair between two phones took as long as their owners did to open both apps. A push needs an endpoint, which identifies a device
for years, and the relay must not learn which devices belong together.

Targets: a blob within 2 s of `sent`, at most three pushes for a burst of 1,000, no cost for a send to a connected device, and no
endpoint at a node or a gateway.

## Who decides that a wake-up is needed

Only the chosen option was built. The others were rejected on paper, for the reasons given.

| Option | Why not |
|---|---|
| A node watches the mailbox, and holds a sealed endpoint | A lookup in every append and a stored record per mailbox. A node cannot tell a blob from a status. The subscription is on one replica, so the other two see no reader. |
| The confirmation says whether the mailbox has a reader | The serving replica is outside the answering majority for about a third of the writes, so "no reader" is never certain. Registering subscriptions on all replicas would triple their state. |
| The sender probes its cell after 1 s | A majority read for each copy, also to connected devices. |
| The sender waits for the acknowledgment | That takes 4 to 8 s, and 278 s in a group of 50. It is kept as the last resort. |
| The sender always asks, and the notifier knows who is connected | A public-key operation per copy, and the notifier would see every send and every session. |
| **Statuses say whether their sender is listening** | Chosen. A send to a listening device causes no request, no cell and no frame. |

Presence in statuses has two costs, and each got its own answer.

- Announcing each foreground session to every peer would cost two statuses per peer and session, about as much as the device's
  blobs. So a device tells only the peers that write to it. The first blob of a session causes one needless push, and the status that
  answers it replaces the delayed acknowledgment.
- A device that is killed cannot say that it has gone. With the timeout alone its next blob is 10 s late, and a
  sender that exits at once never notices. So a listening device leaves a *will* with its gateway, a request that wakes the device
  itself. It then syncs, and tells its peers. A sender that is not listening itself trusts no presence at all.

What remains: a phone whose network vanishes keeps its connection until the gateway's idle timeout, and a gateway that crashes loses
its wills. The first blob then waits for the acknowledgment's timeout, 10 s in a group of up to five. Later ones do not.

## How a request travels

| Option | |
|---|---|
| From the device to the notifier | It would see the sender's address with the endpoints of one group. |
| Through a node | More work in the data path, and the node would see the request beside the mailbox's write. |
| **Through the gateway** | Chosen. One link carries the requests of all devices. |

One request names one endpoint, is padded to 512 bytes, and has a channel of its own: a reused one would be a pseudonym of the sender
at the notifier, and a bare ticket one of the pair at the gateway. The gateway delays each request by its own 0 to 200 ms and numbers it
when it leaves. That hides which requests came in one message. It does not defeat repeated observation, which the threat model says;
a delay that would needs minutes.

## Tickets and revocation

The first plan was that a device seals its endpoint to the notifier's public key by itself. Then a wrong URL or a host outside the allow
list fails silently at the first blob, and the expiry depends on the device's clock. So the notifier issues the ticket: the app gets
a typed rejection, and the notifier stores no endpoint. All members hold the same ticket, so it does not tell them apart.

| Against a removed member | |
|---|---|
| A short expiry alone | A quiet group's phones could not be woken after it, which is when they need it most. |
| A generation per endpoint, in memory | A restart restores the old ticket, and one endpoint serves several groups. |
| **A durable list of revoked random IDs, and an expiry of 180 days** | Chosen. 20 bytes on disk for each removal and member. |

A roster change wakes every member that has not seen it. That one rule gives a new member the tickets, which only their owners send, and
has the old tickets revoked within seconds.

## Coalescing

A fixed interval cannot meet both targets: at 1 s, a burst of 10 s causes ten pushes, and at 10 s a blob that just misses a sync waits
10 s. The notifier pushes the first request at once, and the later ones together after a pause of 1 s. A sender asks at most every 400 ms,
which with the gateway's delay stays below that pause. It derives the need from its stored state, not from events, so a crash or an outage
of the notifier loses nothing.

## Measured

`cargo bench --profile dev -p sorrel --bench wake_up -- --send-count 2000 --trial-count 15`, an unoptimized build on a machine with a load
average of 100 to 170 on 32 cores. Each push starts `sorrel device recv`, and the push service is on loopback.

| Case | Result |
|---|---|
| A blob after a pause, from `sent` to the output | median 185 ms, at most 256 ms |
| A blob at once after the previous sync | median 1,222 ms, at most 1,282 ms |
| 1,000 blobs at once, in 94 ms | 1 request, 1 push |
| 1,000 blobs one by one, in 9.8 s | 26 requests (the sender's gain), 2 pushes (the notifier's); the last blob 1,411 ms after `sent` |

| Per send, in 40 groups of three; three runs each | Writes | Requests | Gateway, µs | Notifier, µs |
|---|---|---|---|---|
| All connected, no endpoints | 2.15 to 2.17 | 0 | 505 to 609 | 0 |
| All connected, with endpoints | 2.17 | 0 | 513 to 652 | 0 |
| One of three offline, no endpoints | 2.08 | 0 | 486 to 569 | 0 |
| One of three offline, with endpoints | 2.08 | 0.52 | 494 to 581 | 119 to 132 |

The CPU times of equal runs differ by 20%, so they cannot show 3%. The counts can: with connected devices the servers get the same requests.
A request with its share of a push costs the notifier about 240 µs here, so one process does not serve the peak of 8 million phones.
Several would need the gateway to route by a few bits of the endpoint's hash, which is not built.

## Tests

Web Push runs against ntfy 2.21. APNs and FCM run against local HTTP/2 servers that check the documented headers, bodies and token
signatures; neither has met the real service. The encryption library writes a record size equal to the record's length, and RFC 8291
requires a larger one, so the notifier overwrites that field.

The simulator's profile `wake-ups` found one fault in its first 400 seeds: a removed device reported its endpoint as pending for ever. The
other first failures were the check's own, which had picked removed copies, and clones that had not noticed each other.
