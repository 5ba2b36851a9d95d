# 55.5 One node with old certificates confirms an outdated backup

**Found by** a model that tested the fix of 50.5 on real processes.

**Symptom.** If only a node that has missed a root rotation answers, `rotate-root start` in a backup from before it succeeds without a warning. The effect on devices was not tested.

**Cause.** `check_authority` counts only refusals, and the majority rule applies only once there is one.

**Fix.** Open. The command could require answers from most nodes.

**Test.** `test_backup_beside_stale_node.py`, an expected failure.
