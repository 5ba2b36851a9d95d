# `prune` deleted recovered blobs on a device that joined after the copy had left

## Found by
A model that tested the fixes of groups 2 and 4.

## Symptom
A dormant laptop had reported 10 blobs as lost. A backup brought them back and left. A device that joined later became their only holder and pruned them, so the laptop never recovered them.

## Cause
A device distrusted the aggregate acknowledgment of a member that had not reported to it only if its own roster listed a copy. A welcome has only the current members.

## Fix
The `copied_ids` that accompany the heads now name every copied device, also one without a stream. The new device stores them, passes them on, and applies
the same rule as with a listed copy. The encoding is unchanged.

## Cost
In a group that has ever had a copy, a new device prunes nothing until every member has sent it a full status. The news of a copy could come late, so
that now [holds in every group](../decisions/stated-holdings.md).

## Test
`keeps_lost_blobs_on_a_device_that_joins_after_the_copy_has_left` in the simulator, and `test_prune_keeps_lost_blobs_after_the_copy_has_left` in `regressions/tests/test_holders.py`.
