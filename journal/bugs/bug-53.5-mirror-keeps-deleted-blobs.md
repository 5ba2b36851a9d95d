# 53.5 Deleted blobs of a device's first minute stay in the browser's profile

**Found by** a model that tested the fix of [34.2](bug-34.2-new-browser-device-is-lost.md), which had caused it.

**Symptom.** After the mirror's end, IndexedDB's files had all 44 samples of ciphertext that the database had erased. The same profile has the storage key.

**Cause.** LevelDB deletes a value by appending a tombstone.

**Fix.** The chunks are encrypted with a secret that is stored as a `Blob`. Chromium keeps that in a file of its own, and deletes the file with its record.

**Cost.** One encryption of each mirrored chunk. A deleted blob stays recoverable until the mirror ends: within 60 s, or at the next opening if the page has closed before.

**Test.** `leaves nothing readable of a new device's mirror`.
