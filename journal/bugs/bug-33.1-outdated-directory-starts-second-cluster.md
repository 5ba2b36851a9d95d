# 33.1 `form` or `recover` from an outdated directory starts a second cluster

**Found by** a model that reviewed the fault model's exceptions with real processes. It is the remainder of [20.26](bug-20.26-founders-without-records-form-second-group.md).

**Symptom.** The founders were redeployed from the first backup, while the added nodes were cut off. After either command, a blob was `sent`, and a recipient that reached the other side was `synced` without it.

**Cause.** The nodes refused to start a group, but took any operator's request for the knowledge that they lacked. An outdated directory lacks it too.

**Fix.** Where most nodes have never served, both commands refuse. The exception is the directory that `create` wrote, until it has seen the cluster formed: no copy has its marker. For snapshots, see [55.1](bug-55.1-volume-snapshot-starts-a-second-cluster.md).

| Option for the other directories | Result |
|---|---|
| Always refuse | Rejected. The recovery from the loss of all machines uses a backup, and a pod that runs `form` has a copy. |
| New keys and a new URL | Rejected. Every device would have to be linked again after that recovery. |
| **The operator states `--no-other-nodes`** | Chosen. Like `--lost`, it supplies the one fact that no process can have. |

**What remains.** "The added nodes are gone" and "they are cut off" are the same execution for the founders and the backup, so a false statement still starts a second cluster.
So does the unused original, after a copy has formed the cluster with that statement and added nodes.

**Cost.** Scripts that run `form` in a copy, or `recover` after most machines were replaced, need the flag.

**Test.** `test_command_from_an_outdated_directory_hides_no_sent_blob` in `regressions/tests/test_formation.py`.
