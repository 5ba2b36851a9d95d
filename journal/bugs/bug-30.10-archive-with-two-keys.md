# 30.10 An export with a new key makes the archive unrestorable

**Found by** a model that tried the failures of comparable systems.

**Symptom.** `export --full` with a new key succeeds, and then no key restores the directory. A restore also missed a last segment that a cursor file names.

**Cause.** `--full` read no cursor, a restore stopped at any unreadable segment, and it ignored the cursor files.

**Fix.** `export` fails before it writes if the directory has cursors and the key opens none. An archive key cannot read segments, so that is all it can check. `allows_missing` also skips unreadable segments, and the command names each. A restore requires the segment of each cursor file.

**Cost.** Whoever removes a device's segments must remove its cursor file too. A damaged only cursor must be deleted by hand.

**Test.** `test_archive_directories.py`.
