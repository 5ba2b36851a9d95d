# Devices, gateways and nodes in one simulation

## Problem

Devices ran against a model relay, and nodes behind a hand-written gateway that neither hedged nor failed over.
No deterministic run contained the gateway's router, or joined the three layers.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| The router's inputs and outputs | A generator as a parameter, a fixed hash seed for its tables, and a link queue without a socket. It already took the time as a parameter. | A trait for outputs would have touched every file of the router for no gain. |
| Checking the traffic of real devices | The relay's oracle opens the frames on the node links with the relay key, so it sees any client, and hedged answers too. | At the clients, a gateway's retry or timeout hides a node's wrong or missing answer. |
| Choosing a coordinator in scripts | A real router that lists one node. Half of the random requests use these. | Direct links are the hand-written gateway again. |
| Days of device time | The cluster's clock runs for 1.5 s after each request or answer, and while one is open. A seed has about 500 days on the devices and 5 minutes on the servers. | One clock, at milliseconds of CPU time per simulated second, would take hours per seed. |
| When a node is late | The simulator knows whether a link is cut or paused. A stall of 2 s restarts the deadlines, as the hand-written gateway's closing of the link did. | The real router keeps a silent link for 15 s. |

## What stays

- **The model relay.** A seed costs 0.16 s of CPU time with it and 1.3 s with the cluster (300 and 30 seeds, same build, busy machine). So 50,000
  seeds take 2 CPU-hours instead of 18. It also shows behavior that the contract permits and today's nodes rarely or never do, such as late
  duplicates, and the scripted device scenarios change and inspect its storage.
- **The harness of `sorrel-relay/tests/node`.** Its tests assert single events of the `Node` interface, below the sealed channels, with fixed delays.
- **The socket harness of `sorrel-gateway`.** It covers TLS, admission, worker threads and slow readers, which the simulation lacks.

Outside the simulation are Raft, the async drivers of the client and the node, admission control, the notifier and the issuer.

## Seeded defects

Each was a one-line change of the product, run with `simulate --cluster --seed 0 --count 30`. Without a change, all 30 pass.

| Layer | Defect | Failed seeds | Reported as |
|---|---|---|---|
| Device | A release needs no second holder | 13 | unsafe release |
| Device | A refused append counts as confirmed | 1 | premature sent |
| Gateway | Subscriptions stay on a lost link if the node returns at once | 7 | abandoned subscription |
| Gateway | One subscription in 64 loses its acks | 8 | abandoned subscription |
| Node | A replica votes before its fsync | 30 | no durable majority |
| Node | No log position contradicts a disk | 2 | caught up without a cell |

## Findings

| Rate | Finding | Fix |
|---|---|---|
| 2 of 400 seeds | A disk that was restored to an earlier incarnation registered that one again, so it had two histories. A later backup of the first history has a higher position than the second, so its restore went unnoticed, and the node voted without confirmed cells. The seeds showed only a needless rejoin; a script then produced a false `caught_up`. 600 seeds of `simulate-relay`, which are shorter, did not show it. | A process registers only an incarnation that it has drawn. |
| 1 of 400 | Not a defect: all running members were copies of one device, so they could not release, and a destroyed member's mailbox stayed full. The model lifts its quota when the faults stop. | The simulated user removes a lost device that a refusal names. |
| 1 of 500 with rollbacks | Not a defect: unlike `sorrel cluster status`, the simulator counted the shards of a node with an old map as caught up. That hid a stopped replica. | It counts only nodes with the newest map. |
| 10 of 165 | Not a defect: once idle gateways pinged every 10 s, a link could be silent for longer than its timeout before a subscription reached it. | The check counts a link's silence from the start of the subscription. |
| 6 of 32 | Not a defect: every node in a restarted gateway's configuration had been replaced. | The simulated operator reloads it. |
| Once, under load | A socket test of redirected subscriptions assumed that nodes count as present in a gateway's first second. They do not, so it passed only if it ended within that second. A pause of 25 ms per step reproduced the failure. | It is a scenario in virtual time. |
