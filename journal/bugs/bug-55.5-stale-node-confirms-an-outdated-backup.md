# 55.5 One node with old certificates confirms an outdated backup

**Found by** a model that tested the fix of 50.5 on real processes.

**Symptom.** If only a node that has missed a root rotation answers, `rotate-root start` in a backup from before it succeeds without a warning. The effect on devices was not tested.

**Cause.** `check_authority` counts only refusals, and the majority rule applies only once there is one.

**Fix.** If any node answers, a new `start` needs answers from most of those that are not declared lost. Other commands only warn, because they must work during an outage.
Without any answer `start` still works, with a warning, since a relay whose machines are all lost must be able to replace leaked keys. The offline key file then exposes an outdated backup.

**Cost.** After the loss of most nodes, `recover` must precede the rotation.

**Test.** `test_backup_beside_stale_node.py`.
