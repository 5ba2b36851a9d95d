# 54.4 An unforced `leave` discards batched replacements

**Found by** a model that tested the fix of 30.14 on real processes.

**Symptom.** After `send --replaces`, a sync and `leave`, the members keep the replaced version. If it is retained, it goes on pinning.

**Cause.** Only a handover makes the batch due, and the check of a leave counts only due deletions.

**Fix.** An unforced leave makes the batch due and signs it, as a handover does.

**Cost.** That deletion is exclusive until a member has acknowledged it. So if replacements were waiting, `leave` is rejected for as long as all other members are offline, although the status showed no exclusive blob before the call. With a member online, it waits for that acknowledgment ([64.2](bug-64.2-leave-fails-after-an-edit.md)).

**Test.** `test_replacements_before_leave.py`, and `leave_signs_the_deletion_of_the_blobs_that_wait_as_replaced` in the simulator's tests.
