# 41.1 The removal of a phone that has handed over needs force in a forked stream

**Found by** the simulator's phase with dormant members, in 6 of 500 `deletion` and `notes` seeds.

**Symptom.** After `safe to wipe`, the successor's `remove` was rejected with `ExclusiveBlobs`.

**Cause.** The old phone counted as a possible holder of a lost record if one of its runs had that record's number. In a forked stream, that run can be another branch, which the successor has.

**Fix.** A run counts only if its head is unknown here, or it begins below the local path of that head. Otherwise this device has applied each of its records, so none is missing.

**Test.** `schedules::keeps_every_promise_while_apps_delete_and_replace_blobs` has that phase. `deletion` seed 41001082 showed it, on the commit "Defer history whoever its author is".
