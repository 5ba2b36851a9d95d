# 81.5 The oracle takes a backup's own deletion for that of its removed original

**Found by** a model that ran `deletion` seed 81031613, which failed with "removed deleter".

**Symptom.** A removed device and its offline backup each deleted the same blobs, under the same number. The oracle blamed the backup for applying the original's deletion.

**Cause.** The oracle was wrong. It identified an entry by its number and its list, and took the first match.

**Fix.** It checks each matching deletion that the device stores.

**Test.** `backup_deletes_the_same_blobs_as_its_removed_original` in the simulator's tests.
