# 20.304 A run file without live cells is not freed on a disk that another program has filled

Open.

**Found by** a model that tested the changes to the store.

**Symptom.** All cells of a shared file of 30 MiB were removed. After 180 s the nodes had no free byte, and refused sends. Nothing was lost.

**Cause.** A gap in 20.301. `estimate_output_bytes` takes the live bytes of the whole shard for those of the merged runs, so the merges do not seem to fit the reserve.

**Attempt.** The estimate now counts only the records of the merged runs (`bound_live_bytes` in `tiered/cold.rs`), and the test passed in its one run since. Older live cells of the shard still count.

**A deadlock beside it.** The test's control failed once under load with 256 shards, with one node full and its cells not removed. A shared file is freed only once nearly all of its cells are removed,
but removals stopped at 11/16 of the reserve, to leave space for a merge that could not start. The test's 30,000 tombstones, in small files of whole blocks, took about that much: passing runs came down to 2.7 of 4 MiB.
The failure did not repeat in 16 runs on real processes, and does on a simulated disk (`removals_free_a_shared_file_whose_tombstones_take_much_of_the_reserve_file`). The removal of live cells now continues to 7/16.
The copies that free a shared file count as borrowed, so that they refuse no ack.

The control then still failed in 2 of 12 runs, now with every cell removed and the file not freed. The cause was the new rule for a contended disk ([20.232](bug-20.232-failed-flush-releases-reserve.md)):
a small live run cannot halve its input, so it kept the file. And a write that had allocated part of its blocks, or another thread's write, counted as a loss to another program: up to 512 KiB without any competitor. Such runs are now exempt, and neither counts.
A shared file that is mostly merged also causes space pressure, so that its last runs do not wait up to 3 minutes for their schedule.

**Remainder.** A merge includes all newer layers, and garbage is removed by a merge of the whole shard, whose live cells must fit the reserve. Counting the live cells of each shared run
would free only the files of the last 3 minutes, so it was not built. A general fix needs files that shrink in place.

**Test.** The expected failures are `removals_free_space_on_a_filled_disk_beside_more_live_cells_than_the_reserve_holds` in `sorrel-store`, and `test_removals_free_space_beside_older_live_cells` on real processes.
Its 8 MiB of live cells exceed the reserve in every run. It replaces a trigger of 100 idle groups, which depended on the timing of a checkpoint. `test_shared_file_without_live_cells_is_freed_on_a_full_disk` shows the fixed part.
