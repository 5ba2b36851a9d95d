# 21.142 Three simulated schedules fail

On 81905620, 20,000 seeds of each profile from 85000000 had these failures, apart from six with the message of 21.62.

| Profile | Seed | Violation | Test |
|---|---|---|---|
| `relay-wipe` | 85008762 | A device is `Synced` on a forked log. | `wipes::reports_the_fork_that_a_member_has_found_although_the_signal_is_lost` |
| `lifecycle` | 85013378 | No convergence | `history::counts_backfilled_blobs_as_acknowledged_by_a_later_member` |
| `relay-wipe` | 85010399 | A forbidden deferral | See bug 22.101, which has the same message. |

**85008762 was a wrong answer.** A second data loss erased the fork signal. A device read a status with `is_forked`, probed the signal before its peer had
sealed it again, and forgot the fork. The status now marks the fork in the commit that applies it. That trusts a member no more than before, since any member can seal
the signal. The probe remains, because it seals the signal again.

**85013378 was a stall.** A device whose stream has a break needs a peer to echo the head before the break. A peer that read the full status before it had
those records never did, so the device could not prune them. The device now repeats that status when the peer first acknowledges past the break.
That costs one status per peer and break. The alternative, a peer that stores every head until it can echo it, needs new stored state.

The first script for the stall passed without the fix: the device answered the new member's repair request, and an answer is a full status. The script
now keeps the sessions so short that the member asks only the others.
