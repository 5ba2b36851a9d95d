# Triples or flat placement

**Flat placement stays.** 6487602 is the last commit that has triples (`sorrel cluster create --pod-size 3`, or `set-pod-size 3` for a
running cluster). The runs on real machines used 1a779c7.

## Problem

On 30 nodes the CPU per send seemed to follow packets, and a node that shares shards with 29 peers sends each of them a packet per tick.
A three-line trial of disjoint replica triples behind one ingress node per gateway saved 12% of the CPU, but had a p99 delivery of 6.4 s
([one-tick.md](one-tick.md)). It could not avoid a slow machine, so the comparison was not fair.

## What was built

```
gateway ──▶ its ingress ──▶ counterpart in the mailbox's triple ──▶ the other two replicas
```

| Part | Design | Rejected |
|---|---|---|
| Ingress | The gateway links to all nodes and has an aperture of one, so any number of gateways loads the nodes evenly, and a failed ingress's work spreads over 29. | Links to one triple: three round trips give no median, and a failure adds half to two nodes. |
| Counterpart | Every node has a tunnel to every other. It leaves a counterpart that is silent for 45 ms, or whose probes are slow, for another member. | The detour of large pods: two more hops for as long as a machine is slow. |
| Pushes | They return through the ingress, in the packets of the responses. A [lagging](slow-nodes.md) replica or ingress ends its subscriptions. | A redirect to the replica, which keeps all 900 gateway links busy. |
| Blindness | A write for the ingress's own triple goes to another member, so all take the same hops. **Kept for pods.** | A delay timer, which would have to imitate a distribution. |
| Planner | As many triples as the zones allow, one node per zone; surplus nodes enlarge a triple. A pod size in the map, changed online. | |

## On 30 machines

30 VMs of 4 vCPUs with a node each, and 30 with a gateway and a generator; 120,000 devices, 40,000 sends/s, 15 s after 10 s of warm-up. CPU is µs per
confirmed send.

| In the order run | Seed | Nodes + gateways | Confirm p50, p99, ms | Delivery p99, ms | Confirm p99 with a kill; a pause |
|---|---|---|---|---|---|
| Triples | 2 | 648 + 279 | 67, 9,110 | 5,898 | |
| Flat | 2 | 533 + 275 | 37, 132 | 110 | 137; 142 |
| Triples | 3 | 658 + 288 | 75, 4,915 | 3,195 | |
| Flat | 3 | 521 + 283 | 36, 97 | 84 | 100; 94 |
| Triples, 78% of the load, no LTO | | 683 + 288 | 42, 103 | | |
| Flat, the same | | 702 + 300 | 34, 84 | | |

**Triples collapsed in both full runs.** One triple had two slow VMs (up to 29% steal), and so no majority that kept up: its quorums took 1 to 2 s,
against 17 ms at the median node. A third of all sends have a copy there. No routing helps, since replica work cannot move. In the flat
placement those two nodes share at most a few shards.

Without the collapse, triples saved 3% of the CPU and added 8 ms to the median. Packets out of a node fell by only 20 to 33%, and forwarding added 22% to its bytes.

## On one machine

`benchmarks/dilated-fleet --pod-size 32` or `3`, seed 2, one run each, without LTO. Other jobs kept the load average at 18 to 112 on 22 cores, so **only the
counts compare**. Compare rows of one dilation.

| Per send | Dilation | CPU, µs | Packets, of which between nodes | KB into nodes | Wake-ups | Commits | Confirm p50, p99; delivery p99, ms | Load average |
|---|---|---|---|---|---|---|---|---|
| Flat (fell behind) | 16 | 838 | 9.2, 6.0 | 46 | 1.3 | 0.32 | 162, 473; 463 | 80 |
| Triples | 16 | 605 | 4.3, 3.2 | 56 | 0.9 | 0.27 | 14, 30; 26 | 18 |
| Flat, `--slow-node 3` | 32 | 804 | 8.2, 4.9 | 41 | 1.3 | 0.25 | 27, 153; 163 | 97 |
| Triples, `--slow-node 3` | 32 | 639 | 3.4, 2.3 | 41 | 1.2 | 0.26 | 18, 50; 48 | 112 |

Kills and pauses (`--fault`) were not run here, because the real machines had decided by then.

## Failures and rebuilds

The planner's model, with 30 nodes in 3 zones and 128 shards. Each node copies at `move_rate`, so the most shards that one receives give the time.

| | Flat | Triples | Triples and a 31st node |
|---|---|---|---|
| Pairs of nodes whose failure stops a shard | 51% (60% in one zone) | 6.9% | 6.9% |
| Mailboxes that such a pair stops | 1.4% | 10% | 9.4% |
| Replicas moved for a dead node | 13 | 48: its triple dissolves | 19 |
| Most that one node receives | 2 | 5 | 13 |

The expected loss is equal. Regrouping a flat cluster moved 219 of 384 replicas.

## Timing

**Whether a write is for the ingress's own triple.** Nine nodes and one client on a busy machine, 1,440 writes, one run each. The chance that a write for
the own triple is faster than another was 0.58 when the ingress coordinated it, and 0.49 with the extra hop; 0.5 is no information. A deterministic
test now requires equal times in any pod.

**`sorrel-sim audit-timing`** with 30 nodes, 30 gateways and 8,000 devices. The machine confirmed only half (flat) and 29% of 5,091 sends, so these are weak lower bounds.

| Paired with a group mate, of the most possible | Flat | Triples |
|---|---|---|
| One node's log | 22% of 33% | 20% of 36% |
| One gateway's connections | 1.9% of 2.9% | 3.1% of 4.7% |

Neither recorder stands for a modified ingress, which would see every copy of its gateway's blobs instead of half.

## Wrong guesses

- **That one slow machine caused the trial's tail.** One is harmless with lag handling. Two in a triple are not: with 4 slow machines of 30, some
  triple has two 38% of the time.
- **That packets are the cost.** One machine showed 20 to 28% less CPU for triples. On the VMs bytes cost more than on loopback, and the gain vanished.
