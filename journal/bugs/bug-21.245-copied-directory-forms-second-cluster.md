# 21.245 Founders that are redeployed from a restored operator's directory form a second cluster

**Found by** a model that tested the fix of [20.26](bug-20.26-founders-without-records-form-second-group.md).

**Symptom.** The documented restore copies each node's directory back from its machine. Founders that were deployed from a later backup, and were cut off
from the nodes added since, started a control group without any command and confirmed writes.

**Cause.** The record that a node has served was a value in `added-nodes.toml`. I had assumed that files go only from the operator to the nodes.

**Fix.** The record is now `added-nodes.ctime`, which holds the list's ctime. A command that rewrites the list renews only a valid record, under a lock on the directory.

| Option | Result |
|---|---|
| `refresh` resets the value | Rejected. A backup of a directory in which the nodes run has the value too. |
| Bind the value to the machine, or to a file that never changes | Rejected. An old list that is copied over the same directory would count. |
| **Bind it to the list's own ctime** | Chosen. No copying program can set that. |

**Cost.** `chmod`, `chown`, a hard link, or a crash between the two writes also voids the record. If that happens to most nodes, and they lose their
control group before they serve again, they wait for `recover`.

**Tests.** `test_redeployment_from_a_backup_starts_no_group` in `regressions/tests/test_formation.py`, and `copied_list_has_operator_origin`.
