# 50.5 One node that has missed a root rotation confirms the backup from before it

**Found by** a model that tested the fixes of group 35.

**Symptom.** That node returned with its old `tls.pem`. `rotate-root start` in the old backup then printed a URL that devices accepted, and with which they could not send.

**Cause.** The fix of [35.1](bug-35.1-outdated-backup-destroys-root-key.md) looked at refused certificates only if no node answered, and took any one answer for a confirmation.

**Fix.** Commands, `recover` too, fail if at least as many nodes have an unknown authority as answer. One such node cannot suffice, because another cluster may have taken over a dead node's address,
and `remove` must still work. A key file with a later root is stricter: no node may have an unknown authority, and unless a `start` was interrupted, most must answer. `status` names such nodes.

**Test.** `test_outdated_backup_is_refused_although_one_node_has_missed_the_rotation` in `regressions/tests/test_root_rotation.py`.
