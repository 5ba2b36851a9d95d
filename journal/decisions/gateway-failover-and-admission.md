# Gateway failure detection, hedging and admission

The choices here are arguments on paper, except where a figure is given. [overload-control.md](overload-control.md)
has the later changes to the write window, the admission rate and the subscription timeout.

## Problem

With one node paused, p99 confirm should stay within 100 ms in every 5 s window. A paused node keeps its
sockets open, so only silence reveals it. But silence is also what an overloaded node, or an overloaded
gateway, looks like, and a wrong reaction then adds load.

## Detection

| Option | Why not |
|---|---|
| One 150 ms threshold for everything | Writes from the first 50 ms of a pause take over 100 ms, which is about 1% of a 5 s window. And each false alarm makes all of a node's devices resubscribe. |
| Hedge every write after 50 ms | Under overload every write is late, so the budget is gone when a node really fails. |
| Ping every link every 25 ms | 40 pings per second, node and thread, also when idle. |
| **Three thresholds, and pings only on quiet links that are in use** | Chosen. |

A reaction is the later the more a false alarm costs: 50 ms to reroute writes (a cold channel on another
node), 400 ms to end subscriptions, 15 s to close the link. Four guards keep false alarms from becoming a
storm: a tick counts for at most 20 ms, so the gateway's own stall is not blamed on nodes; a false alarm
doubles the first threshold, up to 200 ms; subscriptions stay while half of the nodes are silent; and hedges
draw on a budget in bytes, most of which is reserved for silent nodes.

Measured with `cargo bench -p sorrel --bench gateway -- --connections 2000 --backlog-cells 0 --sends-per-s 2000
--duration 5s --pause-node`, on a shared 32-vCPU machine. No write failed in any run.

| Load average | Write p99, ms | Maximum, ms |
|---|---|---|
| 46 to 58 | 76, 48, 68 | 112, 97, 135 |
| 95 to 101 | 122, 511, 199 | 160, 652, 301 |

The medians were 8 to 10 ms in the first row and 31 to 108 ms in the second, so the second mostly measures the machine.

The first threshold was later lowered from 50 to 30 ms. On an idle 8-vCPU machine, with the reference mix at about
2,750 sends/s and `--no-drain`, in alternating runs, p99 confirm in the window of the fault was:

| Threshold | Node paused, ms | Node killed, ms |
|---|---|---|
| 50 ms | 101, 104, 106 | 89, 87, 130 |
| 30 ms | 84, 93, 106 | 93, 62, 108 |

The gain is smaller than the 20 ms that was expected, and the second build also had 15 minutes of other commits. A kill
needs no timeout and is about as slow, so most of the time is probably spent opening the rerouted channels and
subscriptions on a machine that was at 70% of its capacity.

A coordinator that is cut off from its peers still answers pings. Its channels would fail forever once the
budget is empty, since they always hash to it. So a node is avoided for a second whenever another node
completes a write that it answered with `Unavailable`.

## Overloaded nodes

The first full-rate run of the reference workload saturated the nodes, and its gateway lost 151 links in
80 s (reported by the load generator's author, not reproduced here). Each loss ends all subscriptions on the
link, which adds load. Two rules could have closed them, and the log did not say which: a ping that did not fit
the send queue, or 5 s of silence from a node whose pings waited behind up to 16 MiB of writes. The first rule is
gone, the timeout is 15 s and is logged, and a window per link now keeps the queue short (`write_window.rs`).

With `--connections 2000 --worker-threads 4 --backlog-cells 0 --sends-per-s 20000 --duration 12s`, about three
times what the nodes sustained, two alternating runs at a load average of 100 to 120:

| | Median of confirmed writes | p99 | Confirmed of 720,000 |
|---|---|---|---|
| Byte limits only | 2.4 s, 3.1 s | 5.4 s, 5.6 s | 277,000, 176,000 |
| With the window | 0.8 s, 0.8 s | 3.8 s, 4.1 s | 174,000, 263,000 |

The effect on goodput is lost in the noise of that machine. The p99 presumably comes from the start, since the
window has no limit until the first slow interval.

## Tags

A counter per link or per worker would need no random numbers. But consecutive values across nodes would
show that two requests arrived together, which ties mailboxes of one group. Tags are random. Requests of one
message are still adjacent within one link's batch. Shuffling the batch was not built: it would hide a send
only among the few others of the same 2 ms.

## Admission

| Option | Why not |
|---|---|
| HTTP 503 after the TLS handshake | The handshake is most of the roughly 400 µs that a connection costs (measured). |
| Close without an answer | The device learns no delay, and a storm returns as a storm. |
| Limit concurrent handshakes | Clients that stall hold the slots. |
| A fixed rate | Too low for healthy nodes or too high for recovering ones. |
| **Plaintext 503 before TLS; paced rate that follows the nodes' latency** | Chosen. |

The plaintext answer is unauthenticated. Whoever can forge it can also drop the connection, so devices only
cap the delay and never derive a permanent error from it. A 2 s queue in front of the rejection absorbs
ordinary bursts. The constants of the rate control are unit-tested but have not been tuned in a real storm.

The first version bounded waiting sockets by a constant above the open-file limit, so a storm could have
taken the descriptors that node links need to reconnect. One semaphore now covers every device socket.

Behind a load balancer, all clients would share one per-address limit. The PROXY protocol restores their addresses, but
lets a client that can connect directly choose its own. Only the operator knows which case applies, so `proxy_protocol` is
off by default.
