# 73.4 Node's `deleteBlobs` fails on a disk without a free block

**Found by** a model that tested full disks and departures on real processes.

**Symptom.** Each call failed with `storageFull`, although the reserve existed.

**Cause.** A process's first write is a commit of its own, which precedes any use of the reserve. A native opening has released 256 KiB for its shared memory by then, which Node does not need.

**Fix.** That commit shortens the reserve too, if it does not fit. A browser removes it instead: Chromium returns no quota for a truncation, so the first version failed `prunes at a full quota`.

**Test.** `test_first_write_of_a_process_deletes_on_a_disk_without_a_free_block`.
