# 43.2 The planner moves a shard back and forth

**Found by** the random histories of `planner_zones.rs`, in 3 of 12,000 seeds, while [32.11](bug-32.11-growth-puts-majorities-into-one-zone.md) was being fixed.

| Symptom | Cause | Fix |
|---|---|---|
| A replica alternated between two nodes, and its shard kept a majority in one zone. | Each plan had a move for balance and one for zones. A shard has one move at a time, and the first always started. | Moves that add a zone come first, and then those between pods. |
| While two pods were down, shards alternated between the others. | The plan also placed the shards without a majority. Those never moved, but shifted the pods' shares with each round. | Such a shard is not planned. |

The same histories made the planner panic when no pod had an active node. It now keeps its shards then.

**Tests.** `settles_in_histories_that_have_repeated_moves`.
