# 20.301 Merges out of a shared file use up the reserve

**Found by** a model that tested the relay. It is a gap in the fix of 15.3.

**Symptom.** Another program filled the disks once. Without any request, each reserve shrank from 4 to about 1 MiB. No cell was removed, and `recv` of a new device timed out.

**Cause.** Under space pressure every run in a shared file is merged, and each merge could use the reserve. The file is freed only after its last run, so if they did not all fit, the merges freed nothing.

**Fix.** Such a merge may use the reserve only if the copies of all runs of its file fit twice (`select_reclaimable_files` in `tiered/merge_budget.rs`).

**Cost.** On a disk that another program has filled, a shared file stays until its live runs are below about a third of the reserve.

**Test.** `shared_file_is_not_copied_into_the_reserve_until_all_its_runs_fit` in `sorrel-store`, and `test_merges_do_not_use_up_the_reserve_file` in `regressions/`.
