# 79.1 A database below 2 MiB does not open on a full disk

**Found by** a model that checked a recorded load with a small volume for each device. 0.4.0 has it too.

**Symptom.** After another program has taken the last block, `status`, `prune`, `send` and `run` fail with `storage is full` until other space is freed. Nothing is lost.

**Cause.** Opening needs free blocks, and the fix of 72.1 gives no reserve to a database below 2 MiB.

**Fix.** Every database has a reserve: its own size, and as much again up to 4 MiB, in steps of 512 KiB. A small one still grows only with 64 MiB free ([78.1](bug-78.1-small-reserve-stops-a-portion.md)), and after a release returns only to its previous size.

**Cost.** That space.

**Test.** `test_database_without_a_reserve_opens_on_a_full_disk`.
