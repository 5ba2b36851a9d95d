# 14.1 Devices stay on an isolated gateway

## Found by

A model that tested the edge of the relay.

## Symptom

Devices of a gateway that had lost its nodes sent nothing for 150 s, while another gateway of the URL worked. A gateway on a partition's
minority side even accepted new ones: 3 to 9 of 24 `send` commands failed.

## Cause

Admission needed one open link, and nothing closed an open connection. A device retries a failure on the same connection.

## Fix

`router/reachability.rs` measures the share of mailboxes that a worker can serve, with subscriptions to random keys. That needs no new
message, so it works with nodes and devices of 0.2.0, and it shows nothing about a device's write.

A gateway cannot know whether another does better, since dead nodes look like unreachable ones. So it refuses only while it serves nothing.
With a minority of the mailboxes it delays the handshake beyond a device's fallback delay, and the device's race makes the comparison.

| Rejected | Why |
|---|---|
| Refuse at half of the links | Those may have every majority (20.15). |
| Probe with writes | They time out in an overload, and say nothing about redirects to unreachable replicas. |
| Have the device reconnect after failures | Devices of 0.2.0 would stay. |

## Cost

An outage of all shards for over 8 s now ends every connection, so it is followed by a reconnect storm. While all gateways serve under 40%,
a connection takes 6 s longer. While any shard is down, its devices reconnect at most every 20 s. Behind a load balancer, a gateway that serves
a minority stays in rotation, and its failing devices only get a new choice every 20 s.

## Test

`reachability::*` in `sorrel-gateway`, and `test_devices_leave_a_gateway_that_is_cut_off` in `regressions/`, which fails on 0.2.0.
