# 8.8 Two running nodes of three confirm nothing after a reboot or a full stop

Open.

**Found by** a model that checked recorded histories on real processes. The bug remains open.

**Symptom.** B's machine reboots, and C dies meanwhile; or all three stop and C stays down. A and B are intact, but B does not vote until C returns or is declared lost.

**Cause.** B needs both witnesses unless A knows every start of B, which A does not after a gap.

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

**Cost.** A cluster of three needs `recover --lost` in these cases. A fourth node avoids them.

**Test.** `two_of_three_nodes_vote_after_a_reboot_during_which_the_third_died` in `sorrel-relay` is expected to fail. `start_from_a_snapshot_needs_the_witnesses_that_went_down_after_it` holds the other side.
