# Damage at the start erases the whole store

**Found by** models that tested the relay's core and its recovery.

**Symptom.** The scrub missed damaged run directories, and at the next start all three nodes erased their stores. With one replica, a flipped bit in the manifest erased the only copy.

**Cause.** The scrub did not read directories, the log could not be replayed without every summary, and the node answered `Corrupt` by deleting its files.

**Fix.** The scrub reads directories, and a rewrite from the copy in memory loses nothing. At the start, the store rewrites the shards with a lost run, replays every
intact frame against what is left, and commits that with one manifest. A gap in the log makes the node rejoin, with its data. The manifest has a copy, since no run can be
decrypted without it. Without an intact manifest, or if the only replica would lose data, the node stops.

**Cost.** One more write and fsync per manifest. A start with damage waits for the rewrite, which covers many shards if a file that they share is missing. Two damaged manifests need an operator.

**Test.** `scrub_repairs_a_damaged_directory_without_a_transfer`, `damage_that_all_nodes_find_at_their_start_loses_nothing`,
`either_manifest_opens_the_store_and_restores_the_other`, `damaged_log_frame_costs_only_its_mutations`.
