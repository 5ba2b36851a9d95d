# 20.145 Fragments of a duplicate outlast `prune` on an open connection

**Found by** `promise-check`, in about one of 1,000 groups of `device_files`.

**Symptom.** `device.sqlite` had the plaintext of a pruned blob until the next drain.

**Cause.** A gap makes a repair answer and the originals race. The slower one stays incomplete if its upload is abandoned. Without its first fragment,
`prune` cannot identify it, and on an open connection the cleanup ran only every 256 changes and asked no sender (`reassembly/cleanup.rs`).

The scenario also had an error of its own. It pruned once the blobs were `delivered`, but `prune` keeps them until `unacknowledged` is 0, which follows
a new member's initial sync. Each cause showed in one of 800 simulated runs of the scenario.

**Fix.** After a repair on a connection, the cleanup runs at every change while no record is missing, and the end of a repair asks about unidentified fragments.
The scenario waits for `unacknowledged` too. [20.147](bug-20.147-unidentified-fragments-outlast-prune.md) remains.

**Cost.** One scan of the incomplete messages per commit that changes them, after a repair.

**Test.** `fragments::deletes_the_fragments_of_an_answer_that_arrive_after_its_blob` and `deletes_the_fragments_of_an_original_that_a_repair_has_overtaken`.
