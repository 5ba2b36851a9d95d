# 9.3 After relay data loss, a forced removal ends the wait without a loss report

## Found by
A model that tested devices and their upgrade.

## Symptom
`recv` succeeded with neither the 5 sent blobs nor a loss report.

## Cause
The wait ended once all remaining peers had answered, also if there was none, and nothing appended a loss.

## Fix
`recovery.rs` records who has answered. A member that was removed since the checkpoint without an answer causes a loss report without a size, unless a
peer knows all that it had sent.

## Cost
The report also appears if that member had sent nothing, which no device can know.

## Test
`reports_a_loss_after_the_forced_removal_of_a_member_that_has_not_answered` and
`reports_no_loss_for_a_removal_that_a_peer_had_completed_before_the_wipe` in `sorrel-simulator/tests/simulation/wipes.rs`.

On real processes: `test_forced_removal_of_the_only_holder_causes_a_loss_report` in `regressions/tests/test_relay_data_loss.py`.
