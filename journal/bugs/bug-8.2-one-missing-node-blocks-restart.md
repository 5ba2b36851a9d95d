# After nodes stop one by one, one missing node blocks others

**Found by** models that tested the relay's failure handling and recorded histories.

**Symptom.** Five nodes get SIGTERM in turn, and all but the last start again. Two never vote, and most sends fail.

**Cause.** The witness set followed the live neighbors without a lower bound. The last nodes to stop kept sets of two and one, of which a start needs all.

**Fix.** With three or more neighbors the set keeps silent ones, up to the smallest odd size above half of the neighbors. A start can then spare one of 3 or 4
neighbors, two of 6 and seven of 29.

**Cost.** In a cluster of four with two nodes down, a third that restarts now waits for one of them, however long they have been down. With so few shards that a node has
only two neighbors, or a witness has never held one, the spare witness is missing.

**Test.** `nodes_that_stopped_one_by_one_restart_without_any_one_of_them` in `sorrel-relay`, and the simulator's fault `sequential-shutdown`.
