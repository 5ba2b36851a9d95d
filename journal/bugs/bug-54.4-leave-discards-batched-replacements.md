# 54.4 An unforced `leave` discards batched replacements

**Found by** a model that tested the fix of 30.14 on real processes.

**Symptom.** After `send --replaces`, a sync and `leave`, the members keep the replaced version. If it is retained, it goes on pinning.

**Cause.** Only a handover makes the batch due, and the check of a leave counts only due deletions.

**Fix.** Open. A leave would have to sign the batch first.

**Test.** `test_replacements_before_leave.py`, an expected failure.
