# 34.1 A restored Node device is `synced` without a sent blob

**Found by** a model that tested the clients.

**Symptom.** A backup of `device.db` was copied over the directory of a process that had ended without `close`. Of 24 such devices, 14 or 15 were `synced` without a blob, and the others corrupt.

**Cause.** The npm package had a second `SqliteStorage`, without the fixes of [4.1](bug-4.1-backup-over-stale-log.md), 20.36, 20.299, 21.80 and the reserve. Stubs that returned constants hid that.

**Fix.** There is [one storage](../decisions/one-storage.md), and a JavaScript host is its third platform. That entry has the costs.

**Residual.** A backup of 0.4.0 beside a log of 0.4.0 has no commit IDs, so only its structure and the copy of its keys can expose it. A browser has no file IDs, so it still misses a restore together with relay data loss.

**Tests.** `test_device_copies.py`, and each other regression test with the fixture `platform`. In Chromium, `refuses a database that has pages of two commits`.
