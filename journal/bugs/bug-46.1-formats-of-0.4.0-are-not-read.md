# 46.1 The formats of 0.4.0 had changed without a new version

No release has this bug. It was also reported as 46.5 and 47.1 to 47.3.

**Found by** three models independently: one compared the fixtures, and two tested upgrades.

**Symptom.** Every device directory of 0.4.0 was `Corrupt`. A deletion between the two programs erased nothing, and an archive of 0.4.0 restored its deleted blobs. A rolling upgrade of the nodes never became healthy under load.

**Cause.** 828fdbcb was written while those formats were unreleased, and regenerated their fixtures. It changed three stored values, the notes app's database, a message between nodes, and a field of the signed deletion list. That list had no fixture, and one that does not decode counts as empty.

**Fix.** The list has its released encoding, and a fixture. The device's entries have version 5, which reads the tables of version 4, and `prune` moves them into the new indexes. Links have version 4, so mixed nodes refuse each other. The notes app has its released formats.

**Cost.** One more lookup per stored blob, four more bytes per pruned one, and a full stop of the relay for the upgrade.

**Tests.** The restored fixtures, every test with `any_release`, `test_deletions_of_the_fourth_release_take_effect` and `test_payload_hashes_of_the_fourth_release_mark_a_duplicate`.
