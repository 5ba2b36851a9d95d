# 74.4 Two full disks end the control group

**Found by** a model that filled the volumes of running nodes. 0.4.0 has it too.

**Symptom.** Another program filled the volumes of two of three voters, and stopped. `add-node` then failed for lack of a leader, and no shard left the full nodes, also beside four nodes with space.

**Cause.** Each write of `control.state` needs new blocks, and the store's reserve does not cover it. A member whose write fails discards its state.

**Fix.** A member keeps a file of 1 MiB, which it deletes for a write that finds the disk full, and then allocates again.
Two preallocated files that are overwritten in turn were rejected on paper, because they need a new format, and do not help on a copy-on-write file system.

**Cost.** 1 MiB per voter. A program that keeps writing can take the blocks during such a write, as in [20.232](bug-20.232-failed-flush-releases-reserve.md), and the member then leaves as before.

**Test.** `test_nodes_can_be_added_after_two_voters_have_run_out_of_space` in `regressions/tests/test_full_disks.py`.
