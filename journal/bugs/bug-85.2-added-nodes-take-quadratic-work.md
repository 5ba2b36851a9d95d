# 85.2 Moving shards to added nodes takes quadratic work

**Found by** a model that measured starts and joins with eight times the shards, after a tester's cluster had been slow to become healthy after `add-node` and a power loss.

**Symptom.** Growing three nodes to six took 4.5 s of CPU with 512 shards, and 228 to 245 s with 4,096. On a saturated machine, two other runs had not ended after about 4 minutes, with over 90 shards joining on a node throughout.

**Causes.** [32.8](bug-32.8-starts-and-joins-are-quadratic.md) batched a node's proposals above 256 transfers, but the planner gives a node at most 128 there. So nearly every step of a move made its own map, which each node installs in time proportional to the shards.
And for each move of its plan, the planner scanned all shards of the source, in every round.

**Fix.** Proposals are batched once the transfers times the shards exceed 256 × 256. The planner keeps a queue of movable shards for each pair of nodes, and checks an entry again when it takes it.
With 2,048 shards, batching alone lowered the CPU time from 77 to 32 s, at the same duration.

| CPU seconds, three runs each | 512 shards | 4,096 shards | Ratio of the medians |
|---|---|---|---|
| A node starts after a crash | 0.03, 0.11, 0.04 | 0.11, 0.09, 0.19 | 3 |
| Three start after a power loss | 0.82, 0.83, 0.44 | 2.8, 3.4, 3.8 | 4 |
| An empty node rejoins | 0.22, 0.24, 0.16 | 2.2, 2.8, 2.6 | 11.7 |
| Three nodes join three, all together | 12.2, 13.1, 5.8 | 37, 44, 42 | 3.4, or 7.6 for the most unfavorable pair |

The nodes held eight small blobs. The machine had a load average of 80 to 150 on 32 cores, and the programs were built without link-time optimization. A rejoin is close to the limit of twelve: its profile is flat, but it lasts longer with more shards, and each heartbeat covers them all.

So the limit holds only while the duration grows no faster than the shards. In three further runs the load average rose to 200. The two slowest rejoins with 4,096 shards then lasted 102 and 189 s, and took 14 and 22 s of CPU against 0.3 s with 512.
Their starts after a power loss lasted 32 and 79 s, and took 10 and 17 s against 0.9. Growth took 51 to 98 s against 13 to 20.

The tester's wait did not repeat with 1,024 shards, although such a load may explain it. In six runs with a power loss 0 to 6 s after `add-node`, the founders voted in all their shards after 4 s. `/health` of an added node fails while any of its shards is joining, which took up to 18 s.

**Cost.** In a map of more than 256 shards, a finished transfer more often waits up to 1 s for its proposal.

**Test.** `moves_in_a_map_of_many_shards_end_in_few_batches` in `sorrel-relay`, and `plans_the_growth_of_three_nodes_with_many_shards_in_linear_time` in `sorrel-control`.
