# The device simulator's last sweeps of 0.4.0

`sorrel-sim simulate --profile PROFILE --seed FIRST --count N`, in release builds, with fresh seeds from 250,000,000 and 260,000,000. Of seven `deletion` seeds, four run `lifecycle`, two `relay-wipe` and one
`backlog`, each with deletions, replacements and retained blobs.

| Code | `lifecycle` | `relay-wipe` | `deletion` |
|---|---|---|---|
| 9bf5b300 | 1,000 | 1,000 | 4,000 |
| c384bf70, with the fix of 24.41 | 13,000, 2 failed | 10,000 | 12,000 |
| 5feb018a, without the attempt at 21.220 | 8,000 | 9,000 | 6,000 |

The two failures are 24.23, a loss that [the attempt at 21.220](../bugs/bug-21.220-leave-is-refused-beside-a-dormant-member.md) had added, and [24.24](../bugs/bug-24.24-new-id-counts-as-copied.md), which is open.

Earlier, 5 of 9,000 `deletion` seeds failed: 24.20, 24.21 and three errors of the oracle. One is described with 24.21. Seed 241002606 counted a member as a holder for a stub that it had built after its own loss report.
Seed 241001492 demanded the spread of a deletion that was never `sent`, while its destroyed author was still a member.

**Scripts that stayed `waiting`.** 61 of 1,500 random scripts with clones, deletions and relay data loss did not converge. In the six that were traced, members waited for an ID that its clones had left.
The scripts lacked the user who removes such a member. With that user all converge, and every remaining member holds every undeleted blob, unless the roster log has forked.
