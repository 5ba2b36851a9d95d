# 20.126 The reserve for `prune` is smaller than a large blob

**Found by** a model that tested the changes to devices.

**Symptom.** With three blobs of 8 MiB on a full disk, `prune` failed and deleted the reserve.

**Cause.** The first fix of 12.6 reserved a quarter of the database, and a step logs a whole blob.

**Fix.** The reserve always covers the largest blob.

**Cost.** 20 MiB for every database of over 16 MiB.

**Test.** `test_prune_needs_less_space_than_it_frees[0-10]`.
