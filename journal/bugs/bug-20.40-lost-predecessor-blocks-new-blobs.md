# 20.40 A restored device's blobs wait for a predecessor that is reported as lost

## Found by

A model that tested the holder rule and restores.

## Symptom

A synced laptop had `lost 1..10` of the old ID. It got no blob of the new ID, whose predecessor was 5, while another member was dormant.

## Cause

A regression from 4.3. `locate_record` knows only the last record of a lost range, so the predecessor became a new gap that every member had to answer.

## Fix

A predecessor whose number a loss report covers blocks nothing, unless it is stored as an orphan. `list_blocked_authors` follows the same rule.

## Cost

A predecessor on another branch with such a number could arrive after its successor, so [20.150](bug-20.150-copy-overtakes-its-predecessor.md) has replaced this rule with a skip.

## Test

`test_synced_member_gets_blobs_of_a_restored_device_while_another_is_dormant` in `regressions/tests/test_stalled_delivery.py`.
