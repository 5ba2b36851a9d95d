# 32.2 A restored node votes without the cells that an importing partner has

**Found by** a model that followed up a review of the start rule.

**Symptom.** Two nodes confirmed writes. One was restored, and the other lost its log and rejoined. 4 of 16 devices were `synced` without a blob that the second node still had.

**Cause.** A start pull takes the answer `Importing` for a complete pull, on the assumption that only an empty shard is imported. But an import also opens on a shard with one layer, to continue after a crash.

**Fix.** A node answers `Importing` only if the shard was empty when the import opened. Otherwise a start pull ends the import, and is served at its next attempt.
It cannot wait instead, because the import needs a source that has finished its start. Serving it during the import would fail for any tombstone that it brings.

**Cost.** After a power loss of both the importing node and a source, the rest of the shard is pulled through the log, which is slower than an import.

**Test.** `start_pull_fetches_what_an_importing_partner_had_before_its_import` in the relay simulator, and `regressions/tests/test_start_pulls.py`.
