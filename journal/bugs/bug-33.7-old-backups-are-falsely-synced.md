# 33.7 Backups and imports of old releases are `synced` without blobs

Open.

**Found by** a model that staged the fault model's exceptions on real processes.

**Symptom.** Backups of 0.1.0 overwrite their directories in place. Two of them confirm each other, or one from before the first `add` is a group of one. Either is `synced` with none of five blobs. By reading, so is a torn backup of 0.2.0, and a device that 0.2.0 or 0.3.0 has imported misses a second log.

**Cause.** 0.1.0 left no tokens, and an overwrite keeps the file's identity.

**Attempt.** None was built. Which blobs are missing stays unknown, but each such import could append `LostHistory`. Nearly every upgraded group would then get one needless entry.

**Test.** The first two cases are expected failures in `test_upgraded_backups.py`. The other two have no test.
