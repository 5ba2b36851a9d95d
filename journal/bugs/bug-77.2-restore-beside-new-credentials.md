# 77.2 A restore of all data directories beside new credentials is not noticed

**Found by** a model that tested the fix of [33.4](bug-33.4-restore-of-all-nodes-is-not-noticed.md) on real processes.

**Symptom.** New machines get `node-N` from the operator's directory and their data from a backup. Recipients are `synced` without sent blobs. Copying only the credentials of all nodes started a needless recovery.

**Cause.** The node looked at the birth time of the position file, which is outside the data directory.

**Fix.** It looks at that of the store's log. The position file only vouches for a copy, if it is the original.

**Cost.** None.

**Test.** `test_restore_of_all_nodes_is_reported_while_the_sender_is_offline` without a position file, and `test_move_starts_no_recovery` for `credentials` and `data`.
