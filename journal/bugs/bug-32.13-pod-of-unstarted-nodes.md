# 32.13 After `add-node`, two old nodes get 41% of the shards, and are each other's only witness

**Found by** a model that ran large clusters of 0.4.0 as processes.

**Symptom.** 30 nodes got 19 more that had not started. Two running ones joined the new pod and took 106 shards each. With one of them down, the other could not restart.

**Cause.** Pods were formed from all active members, and a node's witnesses were the holders of its pod, however few.

**Fix.** A node without shards counts for pods only while it works. A pod with fewer than four holders, which every pod has when it forms or dissolves, shares its witnesses with an adjacent one. The relation stays symmetric.

**Cost.** While a pod is that small, its nodes have links to the adjacent pod, and need half of it to restart.

**Tests.** `regressions/tests/test_pod_zones.py`. `planner_zones.rs` checks the witnesses of the smallest pod after every round.
