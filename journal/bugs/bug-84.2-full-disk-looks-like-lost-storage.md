# 84.2 A full disk makes a browser's device report `storageLost`

**Found by** a model that tested an attempt at [34.2](bug-34.2-new-browser-device-is-lost.md) on a full disk.

**Symptom.** An open client of a persistent origin ended with `storageLost`, whose message says to erase the device. Its data was whole.

**Cause.** The client took the closing of its key store for a deletion. Chromium also closes all of an origin's connections once any write to IndexedDB has failed, even the app's own.

**Fix.** The client opens the key store again, and reports a loss only if its record is gone. While the disk is too full for that, it continues, and retries each second.

**Cost.** None.

**Test.** `test_failed_write_to_indexeddb_is_no_loss_of_a_persistent_device`.
