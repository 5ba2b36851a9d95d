# After a refused `recover`, the control group stayed incomplete

## Found by
A model that tested the control plane.

## Symptom
Two voters returned while `recover --lost` ran, so it was refused. The third never voted again, and `status` stayed unhealthy.

## Cause
The recovery had already deleted that node's member, and the node refused the old group's invitations until it restarted.

## Fix
It refuses them for 10 s, which covers those in flight. A later invitation follows a commit, so the group has a quorum.

## Cost
None.

## Test
`rejoins_a_dissolved_group_once_no_earlier_invitation_is_in_flight` in `crates/sorrel-control/src/lib.rs`.
