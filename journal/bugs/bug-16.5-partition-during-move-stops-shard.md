# 16.5 A partition during a move can stop that shard on both sides

No algorithm exists. It is in the [fault model](../../docs/fault-model.md#nodes).

**Found by** a model that tested the control plane.

**Symptom.** 5 to 8 of 16 groups could not send until the partition ended.

**Cause.** While D replaces C, `FinishCopy` leaves A and B as the only voters until `FinishJoin`. A move was cancelled only if its target was silent.

**Attempt.** A move without progress is now cancelled after 20 s ([20.13](bug-20.13-stalled-target-blocks-moves.md)). That restores the shard if the control group's majority
is on the side of C and one voter: `cancels_a_move_whose_voters_a_partition_separates` in `crates/sorrel-simulator/tests/relay_simulation/moves.rs`.

The shard still stops if that majority is with A and D, and D has not pulled from B or C, or if neither side has a majority. B and C cannot learn of the
cancellation. They cannot continue without it either: once one has answered D, they cannot tell whether D has joined and A and D confirm writes.
Some message hands the shard from one pair to the other, and a partition can lose it, so no protocol closes the window; Raft's joint consensus has it too.

**Second attempt.** D used to wait up to 100 ms for its next tick after `FinishCopy`, and then pulled from its sources in random order. It now pulls at once, and from C first,
which suffices beside either voter. The window is now one increment of the [generations](../decisions/start-rule.md) and one pull, and later the way of `FinishJoin` to D. The finder's script aims its partitions at
joins. On an overloaded machine it failed in 6 of 6 runs before (6 of 10 partitions), and in 3 of 13 after (3 of 67). So it often holds, but by timing.

| Not built | Reason |
|---|---|
| B and C agree that neither has answered D, and return to the old epoch | C now answers at once, so that would rarely be true. |
| Gateways carry maps between the sides | It would close the window where a gateway reaches both, as in that script. Nodes do not trust a gateway with maps, so it needs authenticated maps and new link frames. |

**Test.** `partition_at_the_fence_of_a_move_stops_the_shard_until_it_heals` in `sorrel-relay` asserts the wait, and
`test_partition_during_a_move_stops_a_shard_only_until_it_heals` in `regressions` that real processes resume.
`membership::move_survives_a_partition_*` in `sorrel-relay` checks the narrower window.
