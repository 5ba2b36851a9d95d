# 20.300 A node fills its own disk with merged runs, and hangs

**Found by** a model that tested the relay. 0.2.0 passes its test.

**Symptom.** Sends filled volumes of 24 to 48 MiB to about 60%. The volumes then had no free byte, and their nodes removed no cell and answered 503 until a restart.

**Cause.** Under space pressure nearly all shards need a merge at once. Each was compared alone with a measurement of up to 100 ms ago, so together they took the free space and the reserve.
Their inputs are removed after a manifest, which could use no more of the reserve than they had.

**Fix.** Each slice is admitted against the disk's current free space, less the running slice (`tiered/merge_budget.rs`). Merges wait for a manifest once their outputs exceed a quarter of the free space
plus a sixteenth of the reserve. All runs leave the manifest's size in the reserve (`WriteClass` in `tiered/reserve_file.rs`). The log can take that, so a manifest that frees runs may use half of the log's share,
and the failure of another job no longer delays it.

**Cost.** One `fstatvfs` per merge, and slower merges on a nearly full disk.

**Test.** `merge_space::*manifest*` in `sorrel-store`, and `test_merges_do_not_fill_the_disk_with_obsolete_runs` in `regressions/`.
