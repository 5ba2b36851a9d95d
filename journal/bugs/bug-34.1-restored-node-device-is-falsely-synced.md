# 34.1 A restored Node device is `synced` without a sent blob

**Found by** a model that tested the clients.

**Symptom.** A backup of `device.db` was copied over the directory of a process that had ended without `close`. Of 24 such devices, 14 or 15 were `synced` without a blob, and the others corrupt.

**Cause.** The npm package had a second `SqliteStorage`, without the fixes of [4.1](bug-4.1-backup-over-stale-log.md), 20.36, 20.299, 21.80 and the reserve. Stubs that returned constants hid that.

**Fix.** There is [one storage](../decisions/one-storage.md), and a JavaScript host is its third platform. That entry has the costs.

**Residual.** A backup of 0.4.0 beside a log of 0.4.0 has no commit IDs, so only its structure and the copy of its keys can expose it.

**Tests.** `test_device_copies.py`, and each other regression test with the fixture `platform`. In Chromium, `refuses a database that has pages of two commits`.

## A browser's restore together with relay data loss

**Symptom.** A profile was copied, the original added a laptop, and the relay's disks were erased. The copy and a phone that had missed the addition recovered together, and the copy's blob was `sent` without the laptop.

**Cause.** A browser states nothing about a file that a copy would not keep, so its storage had no instance ID.

**Fix.** Its instance ID is random at each opening, and the storage says so. An opening is then an unchecked restore, which a drain of intact mailboxes rules out. Three differences from a moved directory keep plain use free of effects: a founder that opens before its first sync reports no `LostHistory`, a device without a token is marked as copied only if the relay has lost data, and an opening does not restart a recovery.

**Cost.** One small write at the first connection of each opening. A browser that opens after any loss notice needs the answer of a member that does not recover. If all recover, they wait until it removes its own ID by force, which is the known issue [88.3](bug-88.3-browser-waits-for-its-own-id.md). A founder's backup from before its first sync has the case of [33.6](bug-33.6-data-loss-undoes-leave.md), without the `LostHistory`.

**Tests.** `test_sent_blob_of_a_restored_browser_reaches_every_member`, and `browsers::*` in the simulator.

## A browser's reserve

**Symptom.** After another program had filled the disk, `prune` and `deleteBlobs` failed with `storageFull`.

**Cause.** A browser opens files only asynchronously and states no free space, and the reserve needed both.

**Fix.** The host keeps `device.reserve` open. Without a figure, a failed write tells a deletion to release it.

**Cost.** 20 MiB for a database above 16 MiB. The deletion that finds the disk full fails once.

**Tests.** `test_browser_frees_space_after_another_program_has_filled_the_disk`, and `prunes at a full quota`.
