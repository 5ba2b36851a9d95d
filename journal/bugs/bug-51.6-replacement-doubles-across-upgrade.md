# 51.6 A backup's repetition of a keyed replacement of 0.4.0 is a second `Blob`

**Found by** a model that tried to break the fix of 30.2, which has caused it.

**Symptom.** A device of 0.4.0 sends a snapshot with a key and `replaces`. After the upgrade its backup repeats that call, and members get the snapshot twice.

**Cause.** The salt now covers `replaces`.

**Fix.** Open. The sender could use the old salt if it finds that hash. But the old hash does not say what the first blob replaced, and a wrong match is the loss of 30.2. A snapshot that arrives twice is the smaller harm.

**Test.** `test_keyed_replacement_of_release_0_4_0_is_not_doubled_by_a_backup`, an expected failure.
