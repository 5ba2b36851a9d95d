# A damaged cell that was acked blocks its mailbox

**Found by** a model that checked recorded histories against the promises.

**Symptom.** With a third node dead, the mailbox could not be read, and that node could not be replaced.

**Cause.** A tombstone travels only toward a node that holds the cell, so a node that had discarded it waited for every other voter.

**Fix.** The pulls that recover missing cells also ask for their tombstones, and they run during a move too.

**Cost.** One request per affected mailbox and peer.

**Test.** `damaged_cell_that_was_acked_blocks_no_read_beside_a_dead_node`.
