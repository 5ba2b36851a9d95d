# 20.232 A flush that cannot fit releases the reserve file to another program

Open.

**Found by** a model that tested the relay. It is a gap in the fix of 15.3.

**Symptom.** Nodes had 8 MiB of unflushed cells and a reserve of 4 MiB when another program filled their disks, retrying every millisecond. The reserve shrank to the log's quarter.
Delivery continued, but no node removed a cell.

**Cause.** The store compared a flush's size with its space only after a failed attempt. That attempt released the reserve, and the other program took the blocks of the deleted output.

**Attempt.** The first flush is checked too (`admit_flush` in `tiered/checkpoint.rs`). If a new measurement confirms that it cannot fit, it counts as failed without a write.
So a node that runs as root no longer starts such a flush in the blocks that ext4 keeps for root. The test on real processes then failed in 3 of 10 runs, instead of 4 of 4.

**Remainder.** A flush still releases the reserve if the disk fills between the last measurement and the flush's end, or if only its markers, records and directories do not fit.
Low space starts a checkpoint, which makes the first case likelier. A running flush would have to stop once its remaining bytes exceed the reserve.

**Test.** In `sorrel-store`, `flush_that_exceeds_the_reserve_file_does_not_release_it` passes, and `flush_that_starts_before_the_disk_fills_does_not_release_the_reserve_file` is a strict expected failure.
`test_removals_continue_if_disks_fill_before_a_checkpoint` in `regressions/tests/test_full_disks.py` is an intermittent one.
