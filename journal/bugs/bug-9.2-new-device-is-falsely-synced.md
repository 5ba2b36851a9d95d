# 9.2 A device that joins after relay data loss is falsely `synced`, and may remove the last holder

## Found by
A model that tested devices and their upgrade.

## Symptom
A member that was itself `waiting` added a desktop, which became `synced` without 5 sent blobs and removed their only holder without `--force`.

## Cause
The inventory reported `has_heads` although the sender was waiting for the members' answers itself.

## Fix
A recovering device says so, in values of `lost_history_epoch` that 0.2.0 ignores. A new device then waits, and reports no loss. A plain `has_heads =
false` from every member would have caused a false loss report.

## Cost
One more full status to each peer after a recovery. A new device of 0.2.0 whose peers all recover reports a loss of unknown size, and still fetches
the blobs.

## Test
`new_device_waits_with_its_adder_and_reports_no_loss` in `sorrel-simulator/tests/simulation/wipes.rs`.

On real processes: `test_device_that_joins_afterwards_is_not_falsely_synced` in `regressions/tests/test_relay_data_loss.py`.
