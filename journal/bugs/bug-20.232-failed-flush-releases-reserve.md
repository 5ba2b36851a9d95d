# 20.232 The store releases its reserve file to a program that keeps writing

Open in part: see the remainder.

**Found by** a model that tested the relay. It is a gap in the fix of 15.3.

**Symptom.** Nodes had 8 MiB of unflushed cells and a reserve of 4 MiB when another program filled their disks, retrying every millisecond. The reserve shrank to the log's quarter.
Delivery continued, but no node removed a cell.

**Cause.** The store compared a flush's size with its space only after a failed attempt. That attempt released the reserve, and the other program took the blocks of the deleted output.

**Attempt.** The first flush is checked too (`admit_flush` in `tiered/checkpoint.rs`). If a new measurement confirms that it cannot fit, it counts as failed without a write.
So a node that runs as root no longer starts such a flush in the blocks that ext4 keeps for root. The test on real processes then failed in 3 of 10 runs, instead of 4 of 4.

**Second attempt.** A running flush releases nothing unless its remaining bytes fit (`WriteClass::Flush` in `tiered/reserve_file.rs`), and its size includes markers and records. The case above then held in 14 of 14 runs.
With 2 MiB of cells it failed in 4 of 4: that flush fits, and the other program took the trimmed log before the reserve could grow. Now the log is truncated in small steps while the reserve is incomplete
(`truncate_file`), at up to 64 more syncs. That case then failed in 1 of 6 runs.

`test_relay_refuses_and_delivers_when_another_program_has_filled_the_disks` failed once under heavy load, with this symptom. Its writer retries every 50 ms. With one that retries
every millisecond, a node kept its cells in 3 of 8 runs, and in 6 of 8 on release 0.3.0. Each such node had lost about a third of its reserve before the first request.

**Third attempt.** One run of 1 MiB shared its file with a few tiny ones. On a full disk the store copies every run of a shared file, so it moved a quarter of the
reserve of 4 MiB to free almost nothing. A run above 256 KiB that is more than half of its flush now gets its own file, for at most one more sync per checkpoint.
In `full_disk_does_not_copy_a_dominant_run_into_the_reserve_file`, merges write under 64 KiB instead of 1.1 MB. The process test, with the writer that retries every millisecond,
failed in 0 of 8 runs, and in 2 of 8 concurrent runs without the change. That sample was too small: the control then failed in CI with 2 MiB.

**Cause of the control's failures.** Merges could use the reserve down to 5/16, but removals needed 11/16. The first ack made 1% of a 2 MiB run garbage, so all three replicas copied it through their reserve at once.
Acks that arrived meanwhile were refused, and a device repeats them only at its next sync. The removed input was then free until the job ended, and the other program took it whole.
Each release also left 16 KiB free, which that program always took.

**Fix** (`tiered/reserve_file`).

- A file that is removed or replaced while the reserve is incomplete stays open, and is part of the reserve. Only the excess is ever freed.
- A write takes the reserve in steps of 1/64, and returns what it has not used.
- What a flush or a merge has borrowed counts as free when a removal is admitted.
- The store counts the blocks that it loses. Above 1/32 of the reserve, each log file keeps its blocks, and a merge must halve its inputs or have eight of them. Above 1/4, a merge ends at its next loss and is planned again.
  Losses reduce the share of merges first.

| Other option | Verdict |
|---|---|
| Only free removed files in steps | Loses a constant share of every merge, and needs the same guard against readers. |
| Runs and logs at offsets of the reserve file | No block is ever free, but live cells stay in the reserve, and it needs an allocator and a second recovery path. Not built. |
| No limit on one merge's losses | In the simulated test, a program whose period matched the store's took 2.8 of 4 MiB in one merge. |

The control and the test then passed in 8 of 8 and 10 of 10 runs, at a load average of 75 on 32 cores.

**Remainder.** A block is still free between the truncation and the write that uses it, so a program that wins most of those races takes the reserve. And a flush that exceeds the reserve waits for space,
during which the log is not trimmed: removals stop after 9/16 of the reserve in log frames.

**Test.** In `sorrel-store`, `merge_space::all_removals_complete_while_another_program_keeps_filling_the_disk`, `removals_continue_while_a_merge_borrows_the_reserve_file` and `*despite_a_concurrent_write`.
`test_removals_continue_if_disks_fill_after_a_checkpoint` in `regressions/` was the control of a test that filled them before one. That test depended on the races, so it could neither pass nor fail for certain.
The expected failures are now both on a simulated disk: `all_removals_complete_while_another_program_takes_each_released_block` for the races, and `removals_continue_on_a_filled_disk_while_a_flush_exceeds_the_reserve` for the waiting flush.
Rarer commits of acks would pass the second, but fix nothing: each delivery also waits for a commit, which takes 12 KiB of the log.
