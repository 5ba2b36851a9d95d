# 40.2 Without a reserve, a blob above the free space cannot be deleted

**Found by** a model that looked for the cause of [40.3](bug-40.3-checkpoint-never-fits.md), and at first took this for it.

**Symptom.** `delete` fails with `device storage is full`.

**Cause.** That of [48.2](bug-48.2-prune-needs-room-for-the-blob.md), whose fix alone would leave the deleted bytes in the database's free pages.

**Fix.** After such a step the database shrinks by its free pages, which overwrites or cuts off each.

**Cost.** After a crash between the two, the bytes stay until the pages are reused, or until the next `prune`.

**Test.** `test_blob_above_the_free_space_is_deleted_without_a_reserve`.
