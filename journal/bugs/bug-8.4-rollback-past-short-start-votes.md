# A node that is rolled back past a short start votes

**Found by** a model that tested recovery.

**Symptom.** Node 2 is paused for a second behind a proxy that refuses connections. Node 0 starts, confirms blobs with node 1, and is restored. Node 2 confirms it, and receivers are `synced` without the blobs.

**Cause.** A witness believes that it knows every start unless its contact has a gap of 2 s. One refused dial let the node start without it at once, and one lost link dropped it from the set at once.

**Fix.** A witness is left out only after 4 s without contact, by which time it has noticed a gap. That holds for a start with half of the witnesses, counted from the first request, and for a change of the set.
A witness also stops believing when a running node reports that it does not hear it.

**Cost.** With three nodes, a restart within 4 s of another node's death takes 4 s. If both survivors stop within that time, they wait for the dead one.

A firewall that rejects connections in both directions still looks like a stopped process to both ends. Distrusting refusals would make every node of three wait if
a second one dies while it is down.

**Test.** `short_start_does_not_vote_unseen_by_a_witness` in `sorrel-relay`.

The tester's script, `rollback_past_short_start_votes.py`, needs a blob that is confirmed within 1.3 s of the pause, which the fix prevents. `test_rollback_past_a_short_start_hides_no_sent_blob` replaces it
on real processes, with refused connections, and ends the pause at the first `sent`. On 0.2.0 it fails with a false `synced`, and its control passes.
