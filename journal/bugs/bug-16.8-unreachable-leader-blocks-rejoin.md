# 16.8 A node that cannot dial the control leader never rejoins

**Found by** a model that tested the control plane.

**Symptom.** An erased node voted in no shard after 100 s.

**Cause.** A proposal reached the leader only on a link that the node dialed.

**Fix.** A node that reaches no leader leaves its proposals with the voters, and the leader fetches them every second. Forwarding would not do, because no node
may be able to dial the leader.

**Cost.** Two appended control requests, and one request per voter and second. An operator's command still has to reach the leader.

**Test.** `test_node_that_cannot_reach_the_leader_rejoins` in `regressions/tests/test_planner.py`.
