# 33.7 Backups and imports of old releases are `synced` without blobs

Fixed for the imports of this release.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** Backups of 0.1.0 overwrite their directories in place. Two of them confirm each other, or one from before the first `add` is a group of one. Either is `synced` with none of five blobs. By reading, so is a torn backup of 0.2.0, and a device that 0.2.0 or 0.3.0 has imported misses a second log.

**Cause.** 0.1.0 left no tokens, and an overwrite keeps the file's identity.

**Fix.** Which blobs are missing stays unknown, so it is a report (`completeness/imports.rs`). An imported group of one appends `LostHistory` with `CopiedDirectory`. So does a device that is confirmed while a member of 0.1.0 is silent, unless that member has answered by the end of the drain. Statuses pass the report on only until it has, so later devices of the group get none.

**Cost.** One needless entry on the device of a group of one, and on all but the last devices to upgrade in a group of three or more. The notes app fails one run there.

**Open.** A snapshot that an earlier release has imported has no trace left of how it was confirmed. Nothing was built for the torn backup of 0.2.0 and the second log, which have no test.

**Test.** `test_upgraded_backups.py`, whose import by 0.4.0 is an expected failure, and `passes_snapshot_report_on_until_the_dormant_member_has_answered`.
