# 56.1 `prune` fills a database whose file exceeds `max_database_bytes`

**Found by** one run of CI, in `test_deletion_frees_space_at_max_database_bytes`. A model reproduced it in 8 of 57 runs.

**Symptom.** After a deletion had freed half of the database, `prune` raised its used pages from 539 to 794 of 1,024. No later `prune` returned them.

**Cause.** To overwrite the file's tail, `prune` first occupies the free pages with fillers of 1 MiB. Their commits counted toward the limit. A deletion may grow the file beyond it, as may an app that lowers it. The last filler was then refused, the shrinking ended, and the earlier fillers stayed.
The test got there only after [56.2](bug-56.2-full-device-uploads-nothing.md), when the last blob had happened to take the last page.

**Fix.** A filler may take every page that the file has.

**Test.** `returns_all_space_of_a_file_above_max_database_bytes` in `shrinking.rs`.
