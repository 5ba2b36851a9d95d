# 40.3 A large blob leaves a log whose checkpoint never fits

**Found by** a model that traced the failures of `test_backlog_above_40_mib_of_free_space`, in 6 of 20 runs with blobs of 10 MiB.

**Symptom.** The disk has no free byte, and the write-ahead log has 11 MB. Every write fails, and so does `prune`.

**Cause.** The margin counts only growth. A blob that reuses free pages, such as those of its fragments, grows the database little, and filled the disk with its log. The checkpoint could then not extend the file. There was no reserve.

**Fix.** A transaction of over 1 MiB first writes its pages to the log, and commits only if the pending growth then fits.

**Test.** `test_blob_that_reuses_free_pages_leaves_room_for_its_checkpoint`.
