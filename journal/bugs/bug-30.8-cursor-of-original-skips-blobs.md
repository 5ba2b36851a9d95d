# 30.8 With its original's cursor, a restored device skips blobs

**Found by** a model that tested archives with restores.

**Symptom.** The original has deferred its history, and exports. Its backup gets that history, continues from the stored cursor, and exports nothing.

**Cause.** A cursor was valid for each copy with the same first ID, and a head stands for its whole branch.

**Fix.** A cursor is valid only for the ID that wrote it. It is also ignored if it has passed an unsent deletion that this storage lacks, or if blobs of 0.1.0 have arrived behind its heads.

**Cost.** One full export after a restore.

**Test.** `test_cursor_of_the_original_covers_no_blob_that_it_has_lacked`.
