# A witness with an erased disk confirms a rolled-back node

**Found by** a model that tested the relay's failure handling.

**Symptom.** With 5 replicas, nodes 0, 1 and 4 confirm blobs. Node 0 is erased, node 1 is restored to before its start, and all but node 4 start. Receivers are `synced` without the blobs.

**Cause.** Two starts met only in node 0, whose receipt counted although it had forgotten the first. Dropping a lost or removed witness from the set had the same effect.

**Fix.** A starting node compares each witness with what its own disk remembers of it, and persists those that have another incarnation or an earlier position. Their receipts record the
start, but do not count as a check of it, and lost and removed members stay in the denominator. A start needs reliable receipts from more than half, one from a witness
that knows every start, or the answer of every member that can return.

**Cost.** After a full stop, one erased and one missing node of five make the others wait. So do two of five that are lost and missing.

Two rollbacks that hide each other remain. If nodes 0 and 1 both return to snapshots from before nodes 2 and 3 stopped, then all four have the disks that they would have after a power loss at that
moment. Waiting for node 4 would mean that no full restart tolerates a missing node.

**Test.** `witness_that_lost_its_disk_does_not_confirm_a_rollback` in `sorrel-relay`, and the simulator's fault `erased-witness`.
