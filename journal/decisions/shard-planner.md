# Deciding which shards move

**Problem.** Keep the fullest node within 1.15 times the mean at up to 1,000 nodes, spread each shard over
zones, move at most 1.2 times the minimum, and send nothing while idle. Rejected options are arguments on paper.

| Option | Verdict |
|---|---|
| Rendezvous or ring hashing | At 12 shards per node the counts are about Poisson, so the fullest of 1,000 has roughly twice the mean. |
| Minimum-cost flow | Optimal, and far more code. |
| A plan stored in the map | Needs repair whenever a node fails during it. |
| **Greedy, recomputed from the map each round** | Chosen. It made exactly the minimum number of moves in all 20 modelled resizes, with the fullest node at most 1.06 times the mean. That test file, with four resizes near 1,000 nodes, takes under a second. |

With real data and load (`benchmarks/resize-cluster`, one run), 3 to 10 nodes moved 1.028 times the minimum
and 10 to 5 moved 1.036 times. The minimum is taken at the start of a step, so cells written during it count
against the planner. That run had 450,000 stored cell replicas, 4,000 simulated devices and 250 sends/s, with a
development build on a heavily loaded 32-core machine, and no violation:

| Step | Duration | Cells moved | Minimum |
|---|---|---|---|
| 3 to 10 | 12 s | 327,061 | 318,149 |
| 10 to 5 | 11 s | 242,105 | 233,713 |

The model, with 3 replicas and moves that finish in random order:

| Nodes | Zones | Moves | Minimum | Fullest node / mean |
|---|---|---|---|---|
| 3 to 10 | 1 | 133 | 133 | 1.04 |
| 10 to 5 | 1 | 97 | 97 | 1.02 |
| 3 to 12 | 3 | 144 | 144 | 1.00 |
| 900 to 1,000 | 10 | 1,200 | 1,200 | 1.06 |
| 1,000 to 950 | 10 | 650 | 650 | 1.08 |
| 30 to 300 | 1 | 5,550 | 5,514 | 1.07 |
| 1,000, as created | 1 | | | 1.06 |
| 1,000, as created | 3 | | | 1.14 |

**Nodes are added in one step.** Growing from 3 to 10 one node at a time, balancing in between, moves
1/4 + 1/5 + ... + 1/10 = 1.10 of the data instead of 0.70. So `add-node` commits all nodes at once, and a node
that has not started yet keeps its share of the plan.

**Liveness.** A leader that polls every node has 1,000 idle connections. Instead, neighbors report only a
silence that is due for replacement, and the leader surveys only when there is work.

**Gateways.** Pushing the node list on every data link sends it once per node and worker thread. One gateway
polling one node with a digest is constant. The first draft listed all members, but a gateway is healthy only
while over half its links are open, so adding 7 nodes to 3 would have failed every gateway's health check until
they started. The list now has only the nodes that hold shards.

The first draft also asked one random node per round. The test that recovers from one survivor, adds two nodes
and kills the survivor timed out once in about 85 runs, without logs. The likely cause, by reasoning only: with
two of three listed nodes dead, the gateway can miss the survivor for a dozen rounds and never learn of the new
nodes. A round now tries up to 16 nodes.

**Wrong guess.** A copy whose shard had a lost or silent joining replica was assumed to be merely waiting. It
could never finish, and it used up the move budget, so that replica was never replaced. The relay simulator hit
this in 1% of its seeds; such a copy is now cancelled.
