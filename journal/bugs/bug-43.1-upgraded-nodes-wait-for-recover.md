# 43.1 Upgraded nodes that meet another history wait for `recover`

**Found by** CI, as an intermittent failure of `test_node_of_an_earlier_history_returns_after_the_upgrade`. A model that tested the operator's tools reproduced the race.

**Symptom.** After an upgrade from 0.2.0, a node with a newer map returned. No replica voted, and `status` said that most nodes had never served in the cluster.

**Cause.** A node [recorded its service](bug-21.245-copied-directory-forms-second-cluster.md) at its next report or periodic request, up to 1 s after its first vote.
If the newer map arrived in between, it stopped voting and never wrote the record. With 2 of 4 records, no control group may start by itself.

**Fix.** The core emits `Action::RecordService` ahead of its first vote, and the driver writes the record before any later action.

That alone leaves the case in which the newer map arrives before the first vote, which failed 6 of 6 runs. So a disk that has voted under a release without the record
emits the action at its start. Such a disk would write the record at its next vote anyway, and its own release started groups without any.

**Cost.** The first vote of a node without a valid record waits for two atomic file writes, and for at most 10 s if the state directory hangs. A restart writes nothing.

**Tests.** `test_node_records_its_service_before_it_votes` and `test_upgraded_nodes_of_two_histories_start_a_group` in `regressions/tests/test_formation.py`. The test that failed is unchanged.
