# 20.297 A failed read counts as corruption, and can discard a log of 0.2.0

**Found by** a model that tested the clients.

**Symptom.** One `EIO` ended `run` with "device storage is corrupt". Two, at the first open after a killed process of 0.2.0, silently deleted its last commits.

**Cause.** SQLite reports `EIO` on a read as corruption. Since the fix of 4.1, that verdict discards a log without commit IDs.

**Fix.** If the thread's last system error is `EIO` or `ENXIO`, or the integrity check could not read a page, the result is an I/O error, and the log stays.

**Cost.** An unreadable sector is an I/O error on every attempt, instead of `Corrupt`.

**Test.** `regressions/tests/test_read_errors.py`.
