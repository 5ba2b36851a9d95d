# 32.14 Automatic replacement moves nodes into a failed pod, or replaces a whole zone

**Found by** a model that ran large clusters of 0.4.0 as processes.

| Symptom | Cause | Fix |
|---|---|---|
| With one pod down, 20 healthy nodes moved into it, where they could neither restart nor finish a move. | Without its dead nodes the pod looked small, and was leveled. They still held its shards, and so were witnesses. | No node or shard enters a pod in which at most half of the holders work, and it has no share of the shards. |
| After `add-node` of unstarted nodes, a zone that was down was copied to the other two. | The guard compared the holders that are down with a quarter of all members. | It uses a quarter of the holders. |

**Cost.** None.

**Tests.** `regressions/tests/test_failed_pod.py`, `test_failed_zone_is_not_replaced_after_add_node`, and `planner_zones.rs`.
