# 20.190 A skip reported a branch as lost that blocked no blob

**Found by** the device simulator, in 1 of 1,500 seeds, once a model had made its oracle require that a skip unblocks a blob.

**Symptom.** A restored device reported a blob as lost that a member held, although no later blob waited for it.

**Cause.** A device skipped the lowest gap of a stream with any orphan. If the sender has copies, that gap can be another branch.

**Fix.** In such a stream it skips the lowest gap that is the parent or predecessor of an orphan (`list_blocking_gaps`). From 60 gaps on, the list may omit that one, and it
still skips the lowest.

**Cost.** The device is `waiting` for the other branch until its holder answers, as for any history that blocks nothing.

**Test.** `does_not_skip_a_branch_that_blocks_no_blob` in the simulator.
