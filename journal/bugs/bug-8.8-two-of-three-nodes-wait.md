# 8.8 Two running nodes of three confirm nothing after a reboot or a full stop

No algorithm exists. It is in the [fault model](../../docs/fault-model.md#nodes).

**Found by** a model that checked recorded histories on real processes.

**Symptom.** B's machine reboots, and C dies meanwhile; or all three reboot and C stays down. A and B are intact, but B does not vote until C returns or is declared lost.

**Cause.** After a reboot B needs both witnesses, unless C was already down at B's clean stop. A restart of the process needs only one, under the [start rule](../decisions/start-rule.md).

**Attempt.** After a full stop, A and B cannot tell these apart:

1. All three stop. A and B start.
2. All three stop. B and C start, and confirm writes for a day. Both stop, and B's machine is restored to the first stop. A and B start.

If any two nodes may start alone, the second execution exists, and voting in it hides a day of confirmed writes and can give a slot two values. It has one rollback, which the relay promises to survive.

| Option | Verdict |
|---|---|
| A marker of a clean shutdown | The snapshot has it too. |
| Pull from the other node first | A lacks the writes as well. |
| One pair that may always start | Any two pairs share a node, so it helps in one case of three, and forbids restarts that work today. |
| For the reboot: A vouches because it heard C until C's port refused connections | It needs C to tell A of each start before it confirms one, and fails if C's machine dies, which looks like a partition. |

A wait ends with one command, and a false `synced` is permanent. So the node waits.

**Cost.** A cluster of three needs `recover --not-restored` in these cases. A fourth node or `disks_are_never_restored` avoids them.

**Test.** `start_that_may_follow_a_rollback_names_the_missing_node_until_an_operator_acts` and `disks_that_are_never_restored_do_not_wait` in `sorrel-relay`.
