# 51.6 A backup's repetition of a keyed replacement of 0.4.0 is a second `Blob`

**Found by** a model that tried to break the fix of 30.2, which has caused it.

**Symptom.** A device of 0.4.0 sends a snapshot with a key and `replaces`. After the upgrade its backup repeats that call, and members get the snapshot twice.

**Cause.** The salt now covers `replaces`.

**Fix.** The old hash does not say what the first blob replaced, and a wrong match is the loss of 30.2. That needs a replaced blob which follows the first one. None does that the backup had before its original sent. So a directory of 0.4.0 that knows of no copy stores its heads at the upgrade. A keyed send that replaces only blobs up to them gets the old salt as an alias, and recipients look up both hashes.

**Cost.** A signature and 83 bytes for such a send, if it precedes the first drain after the upgrade or the directory has copies. No other send changes.

**Open.** If the directory was or had a copy under 0.4.0, or a replaced blob has arrived since the upgrade or is from another member with copies, nothing proves that order. The snapshot then arrives twice, which is the smaller harm.

**Test.** `test_keyed_replacement_of_release_0_4_0_is_not_doubled_by_a_backup`, whose case "restored twice" is an expected failure, and `test_backup_of_release_0_4_0_returns_to_a_version_of_its_original`.
