# 86.2 Two tests of local clusters fail under load

**Found by** a full run of CI at a load average of about 200.

| Test | Cause | Fix |
|---|---|---|
| `outdated_map_starts_no_group_while_a_later_node_is_silent`: "Address already in use" at a new cluster's first start | Inferred, since the port's holder was not recorded. The probe of a free port binds without `SO_REUSEADDR`. A process that another thread is starting has a copy of that socket until its `exec`, which can wait for a CPU. | The probe sets the option once it is bound, and probes only a port that it has reserved. `inherited_probe_does_not_block_its_port` fails without the first. |
| `machine_snapshot_does_not_vote_with_a_replica_that_was_down`: the node awaited no witness | The gateway's [stamp](bug-33.4-restore-of-all-nodes-is-not-noticed.md#stamps) exposed the rollback first, which is correct. | The test stops the gateway for that step, so only the witnesses decide. Its assertions are unchanged. |
